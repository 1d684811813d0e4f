# An edit that a write-off has taken is still reported as `exact`

- Class: wrong
- State: open
- Found by: an independent reading of [the fix for stranded edits](moved-without-being-issued-again.md), and scripts in the simulator
- Cases: none
- Test: `known_issue_an_edit_that_never_died_is_exact_though_it_is_written_off`, `known_issue_a_delete_is_exact_though_a_write_off_has_brought_its_text_back` and
  `known_issue_an_exact_from_before_a_write_off_stands` in `rigs/lab/tests/simulated/mending.rs`

**How it showed.** A removed laptop's edit comes home, and is then written off. The laptop names the loss, with the text that went or came back, and has an `exact` report of the same edit.
That is so if the report was made before the write-off, and also if a shipmate delivered the edit and the laptop returns only afterwards.

**Cause.** A look goes by the edit's anchor or targets, and never asks whether the edit itself is still there. A write-off takes back no report.

**What was tried.** `report_survivors` was made to leave out an unreported edit that `is_written_off`, as `report_restored` does. That mended none of the three scripts, and was dropped.
A fix would have to withdraw a report that clients may have been told, and no outcome says "written off".
