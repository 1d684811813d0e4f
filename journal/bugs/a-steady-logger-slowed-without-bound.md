# Each append of a logger that never paused cost more than the last

- Class: hang
- State: mended
- Found by: an independent test of the core
- Test: `a_logger_that_never_pauses_keeps_its_seals_short`

**How it showed.** In contact, at 40 lines of 500 bytes a second, one append went from 4.7 to 30 ms in six minutes, and the peer no longer kept up. With a pause in each minute it stayed near 4 ms.

**Cause.** Each append went on with the pending seal of the lines before it, and sealed all of them anew. That seal ends when a checkpoint has its last edit, or at a pause, and a steady logger gives neither.

**Fix.** Whole lines that are appended to more than 32,000 characters of such a passage begin a seal of their own, as they would after a pause.

**Not covered.** A logger that writes above a footer, or has the newest line first, and never pauses for three seconds. That was not measured.
