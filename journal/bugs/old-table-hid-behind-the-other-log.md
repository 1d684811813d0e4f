# An old table went unnoticed if the other log seemed to follow on from it

- Class: lost
- State: mended
- Found by: an independent reader
- Cases: none
- Test: `an_old_table_is_a_loss_also_if_the_other_log_seems_to_follow_on_from_it` in `crates/node/src/disk/tests/failing.rs`

**How it showed.** An independent reader stopped a store just after a flush, and put back the table of two flushes before. One log's worth of
commits was gone, and no loss was reported.

**Cause.** A start asked the parity whether [the table had gone back](old-table-went-unnoticed.md) only if neither log had frames. But the log
that the old table named had just been emptied, and the other had the very generation that follows it.

**Fix.** It asks whenever the log that the table names has no frames, and before it replays the other.

**Cost.** None.

**Independent reading.** Read the change, and found nothing.
