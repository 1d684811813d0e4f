# One disturbed train kept a slow site a hub

- Class: promise
- State: mended
- Found by: the test below, once links between hubs sent first, at d7af9501.
- Test: `sites_that_are_told_nothing_or_far_too_much_are_as_live_as_those_told_the_truth` in `rigs/lab/tests/simulated/scenarios.rs`

**How it showed.** Four sites with 352 kbit/s were told 100,000. One of them was not found slow, and stayed a hub. `delay_p99` was 45 s in place of 1.5, in four seeds of six.

**The cause.** Its first train read 363 kbit/s. In the second, the first two marks arrived late, so the filler seemed to take no time, and it read 1,036. A single train that bore the roster out ended the check, and the next was ten minutes later.
The new order of packets only brought that about: any queue on the marks' way could.

**The fix.** After a train that contradicts the roster, one that bears it out ends nothing, and another is sent.
