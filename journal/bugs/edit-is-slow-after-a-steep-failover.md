# After a steep failover during an import, an edit can take longer than the minute that its test allows

- Class: promise
- State: open
- Cases: none
- Test: `known_issue_after_a_steep_failover_at_some_moments_an_edit_takes_over_a_minute` in `rigs/lab/tests/simulated/priority.rs`

**How it showed.** `an_edit_passes_what_had_set_out_before_a_steep_failover` failed when commits got their second sync, and passed again when
[the simulated disk changed](../changed-checks/disks.md). An independent reader then moved the fall from 352 to 2 kbit/s over twenty moments.
At three, an edit to an open document took over 60 s, and at worst 81 s. Every edit arrived.

**Cause.** Not found. The disk is idle by then, so its model only chooses the history. Any change to the protocol may so fail that test.

**Tried.** Only that measurement. We did not measure whether it was so before the second sync.
