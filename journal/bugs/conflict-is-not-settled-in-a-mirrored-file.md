# In a mirrored file, the unwanted wording of a conflict came back when it was deleted

- Class: promise
- State: partly mended
- Found by: an independent test of the clients
- Cases: none
- Test: `only_ones_own_wording_of_a_conflict_can_be_deleted_in_the_file` in `crates/daemon/tests/processes/mirror_loads.rs`

**How it showed.** After a merge a file had two wordings of a line. Whichever its user deleted was put back.

**Cause.** Nothing showed that the editor had that line.

**Tried, and undone.** A line that was typed here could go if the save kept a later wording of it from outside, right beside it, and typed nothing new.
That was a guess, and an independent test showed its price. A stale editor ticked the box that a colleague had ticked, and so deleted a like job beside it in silence. `a_stale_tick_of_a_ticked_box_deletes_no_job_beside_it` guards against that.

**Fix.** `mirror` [counts loads](../counting-loads.md). If the file has been read with both wordings, and the save only drops one, the document reads as it was saved.
An idle editor that never had the dropped wording would save the same, so that wording is kept as a side or in a report.

**Since then** that holds only for one's own wording. To let a save delete a colleague's [lost it to a cherry-pick](a-cherry-pick-passes-for-a-choice-of-wording.md).

`known_issue_a_colleagues_wording_comes_back_when_it_is_deleted_in_the_file` shows what is left.
