# `restore` could not tell the text in a peer's first second

- Class: wrong
- State: open
- Found by: its test, once, at 6796be1f
- Cases: none
- Test: `the_time_that_history_prints_undoes_all_of_a_scripts_work`

**How it showed.** A document was wiped in the second in which its peer had first started. `restore --all`, with the time that `history` printed, said that it could not tell. 600 reruns passed, and so did 290 more on a machine with a load of over 100.

**Cause.** Not traced. It was put down to two readings of the clock that come out of order, but each is taken and queued under one lock, as it was then.
By reading, a wall clock that is stepped back by a millisecond begins a new era. A whole second [then stands for both](restore-within-the-second-of-a-clock-step.md), and it is right to refuse.
