# After a restore, a peer deleted a saved edit that it took for a doubled retry

- Class: lost
- State: mended
- Found by: a tester of the core
- Cases: none
- Test: `the_same_edit_a_day_later_stays_when_a_backup_from_between_is_put_back` in `rigs/lab/tests/simulated/old_disks.rs`

**How it showed.** A script appended the same line under the same id on two days, with a backup between. When that was put back, one line went on every peer.

**Cause.** A stub does not age in a backup, and two stubs for one request were taken for a retry and its first try.

**Fix.** [Nothing is deleted on suspicion](undoing-a-double-lost-both-copies.md) any more. The peer still reports the pair as `doubled`, but no longer says that it was a retry.

**Cost.** Somebody must judge the report. Leaving out pairs whose first is in the backup would also hide a true retry that was backed up before its first try was back.

**Independent reading.** Only the tester's story was run again, on real peers. Both lines stayed.
