# `restore` could not tell the text in a peer's first second

- Class: wrong
- State: open
- Found by: its test, once, at 6796be1f
- Cases: none
- Test: `the_time_that_history_prints_undoes_all_of_a_scripts_work`

**How it showed.** A document was wiped in the second in which its peer had first started. `restore --all`, with the time that `history` printed, said that it could not tell. 600 reruns passed.

**Cause.** Not traced. By reading, two readings of the clock that come out of order begin a new era. A whole second [now stands for both eras](restore-within-the-second-of-a-clock-step.md), whose texts may differ.
