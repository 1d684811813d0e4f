# After damage, a time before the history began gave its oldest text

- Class: wrong
- State: mended
- Found by: history's oracle, seed 875003081
- Cases: none
- Test: `lives_that_once_failed_hold`

**How it showed.** After three settings back of the clock, an erasure and repeated damage, a time in 1970 gave a text, where history should have said that it begins later.

**Cause.** The timeline had lost its earlier eras, so the time was tried only in the last. A chapter from a lost era was still readable, and seemed to come before any time of that one.
Why the timeline was not rebuilt from that chapter is not traced.

**Fix.** An oldest text from a lost era does not stand for a time that is earlier by the clock.
