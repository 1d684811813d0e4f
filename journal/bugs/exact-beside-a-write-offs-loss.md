# An edit that a write-off has taken is still reported as `exact`

- Class: wrong
- State: mended
- Found by: an independent reading of [the fix for stranded edits](moved-without-being-issued-again.md), and scripts in the simulator
- Cases: none
- Test: `an_edit_that_never_died_is_absent_if_it_is_written_off` in `rigs/lab/tests/simulated/mending.rs`

**How it showed.** A removed laptop's edit comes home, and is then written off. The laptop names the loss, with the text that went or came back, and has an `exact` report of the same edit.
That is so if the report was made before the write-off, and also if a shipmate delivered the edit and the laptop returns only afterwards.

**Cause.** A look goes by the edit's anchor or targets, and never asks whether the edit itself is still there. A write-off takes back no report.

**What was tried.** `report_survivors` was made to leave out an unreported edit that `is_written_off`, as `report_restored` does. That mended none of the three scripts, and was dropped.
A fix would have to withdraw a report that clients may have been told, and no outcome says "written off".

**The cure.** Such an edit is now [`absent`](../reports-from-receipts.md).
