# A retry is saved a second time, with no warning

- Class: wrong
- State: open
- Found by: the fuzzer, in seed 483949052
- Test: `known_issue_a_retry_is_saved_a_second_time` in `rigs/lab/tests/simulated/fuzzer.rs`, which replays the seed

**How it showed.** A peer showed a keystroke with no `base` that it had saved, and answered its retry with new ids and no `maybe_saved_before`. The seed fails at 88f13e35 too.

**Cause.** Not traced. No fix has been tried.
