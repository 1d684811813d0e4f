# A restore to a wipe within the second of a clock step takes out good work

- Class: lost
- State: open
- Found by: `work_that_a_fast_clock_has_dated_after_a_wipe_is_not_taken_out_with_it`, once, at f1b03049
- Cases: none
- Test: none

**How it shows.** The clock is set back, and a document is wiped within the same second. A restore to the time that `history` prints also undoes earlier work, which stays in the history.

**Cause.** By reading: that time is rounded down to a whole second, which then lies before the step. The test now waits a second, so it no longer shows this.
