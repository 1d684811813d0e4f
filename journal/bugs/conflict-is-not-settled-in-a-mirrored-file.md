# In a mirrored file, the unwanted wording of a conflict came back when it was deleted

- Class: promise
- State: partly mended
- Found by: an independent test of the clients
- Cases: none
- Test: `ones_own_wording_can_be_deleted_from_beside_a_colleagues` in `crates/daemon/src/files/versions/tests.rs`

**How it showed.** After a merge a file had two wordings of a line. Whichever its user deleted was put back.

**Cause.** Nothing showed that the editor had that line.

**Fix.** A line that was typed here may go if the save keeps a later wording of it from outside, right beside it, and types nothing new.

**Left.** Without the colleague's wording, the save is just what an editor writes that has never loaded it, as in `a_change_that_is_repeated_on_an_older_text_undoes_nothing_of_a_colleagues`. That still takes `driftline conflicts` or `edit`.
