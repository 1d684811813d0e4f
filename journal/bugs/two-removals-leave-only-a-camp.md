# Two removals waited for each other, since together they left only a camp

- Class: hang
- State: mended
- Found by: `driftline-lab fuzz --folders`, seed 196495586
- Test: `of_two_removals_that_together_leave_only_a_camp_one_goes_first`

**Cause.** The leader takes two removals one at a time if together they would leave no member in contact. It counted a camp, which can take no seat. A reader would have counted too.

**Fix.** The leader and a motion's sender both go by `ledger::possible_voters`.
