# An edit that a damaged leader moves at a write-off has no `moved` report on a damaged author

- Class: wrong
- State: open
- Found by: an independent tester of the disk fixes, in the simulator
- Cases: none
- Test: `known_issue_an_edit_that_a_damaged_leader_moves_has_no_report_of_its_own_on_a_damaged_author` in `rigs/lab/tests/simulated/mending.rs`

**How it showed.** Every base that had some text was damaged, past parity. A member's later edit was anchored in that text. The leader pieced the document together and anchored the edit anew.
Its author reports [a loss in that document](write-off-went-unreported.md), but not that this edit has moved. Its text is kept.

**Cause.** Only the leader knows what it has anchored anew, and a write-off carries no outcomes.

**Tried.** On paper, to have the author infer it from the new base. That shows an anchor that is gone, but not an edit that went along with someone else's, so some reports would be guesses.
A true fix sends the outcomes with the write-off, as a claim does.

The fuzzer found it too, in 3 of 2,000 seeds, once it damaged two holders of a cut. Its checker excuses this case alone (`is_untold`).
