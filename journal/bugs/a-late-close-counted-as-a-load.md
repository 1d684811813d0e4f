# Under `mirror`, a late close counted as a second load

- Class: wrong
- State: mended
- Found by: `few_saves_of_a_careful_person_make_a_conflict`, now and then
- Cases: none
- Test: `a_late_close_is_no_second_load`

**How it showed.** That test counted a conflict for a lone open editor, where it allows none. Beside a thread that kept starting `true`, it counted 11 in 240 saves.

**Cause.** A close with no read before it counted as a load by `mmap`. A child that is being started holds a copy of each open file, so the close of the mirror's own read could come after it had stopped leaving those out.

**Fix.** Such a close counts only if its open was heard. Beside that thread the test then counted none.
