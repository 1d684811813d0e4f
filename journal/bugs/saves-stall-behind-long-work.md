# Saves wait for seconds behind a large return, a compaction or a pack

- Class: promise
- State: partly mended
- Found by: an independent reading of the project's record
- Cases: none
- Test: `a_flood_of_backlogs_makes_no_long_turn_and_takes_the_same_time_in_every_replay` in `rigs/lab/tests/simulated/turns.rs`

**How it shows.** At 0.10.0 a return to 20,000 documents held them for 9 s, and redb's compaction for 3.5 s. A `pack` holds them until it is done.

**Cause,** by reading. That work runs on the peer's one thread.

**Mended.** Hearing, sending and compacting go by [one allowance](../one-allowance-for-a-turn.md), and most work on segments is [done in jobs](../segments-off-the-thread.md). Both entries list what is left.
So are [late edits among many markers](../widening-in-steps.md). The three cases above were not run again.
