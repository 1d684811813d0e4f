# In a mirrored file, the unwanted wording of a conflict came back when it was deleted

- Class: promise
- State: open
- Found by: an independent test of the clients
- Cases: none
- Test: `known_issue_ones_own_wording_cannot_be_deleted_from_beside_a_colleagues` in `crates/daemon/src/files/versions/tests.rs`

**How it showed.** After a merge a file had two wordings of a line. Whichever its user deleted was put back.

**Cause.** Nothing showed that the editor had that line.

**Tried, and undone.** A line that was typed here could go if the save kept a later wording of it from outside, right beside it, and typed nothing new.
That was a guess, and an independent test showed its price. A stale editor ticked the box that a colleague had ticked, and so deleted a like job beside it in silence. `a_stale_tick_of_a_ticked_box_deletes_no_job_beside_it` guards against that.

**Left.** Without the colleague's wording, the save is just what an editor writes that has never loaded it, as in `a_change_that_is_repeated_on_an_older_text_undoes_nothing_of_a_colleagues`. That still takes `driftline conflicts` or `edit`.
