# A restore to a wipe within the second of a clock step took out good work

- Class: lost
- State: mended
- Found by: `work_that_a_fast_clock_has_dated_after_a_wipe_is_not_taken_out_with_it`, once, at f1b03049
- Cases: none
- Test: `a_restore_to_a_wipe_in_the_second_of_a_clock_step_takes_out_no_good_work`, `the_second_into_which_the_clock_is_set_back_may_mean_the_step`

**How it showed.** The clock was set back, and a document was wiped within the same second. A restore to the time that `history` printed also undid earlier work.

**Cause.** That time is rounded down to a whole second. The clock had shown that second only before the step, so it seemed to have one meaning.

**Fix.** A second into which the clock has jumped also means the moment of the jump (`Timeline::meanings`). A document that differs between its meanings is named and left alone.
That covers the times that `diff` and the page print, which to stop rounding in `history` would not.
