# A power cut made a sound disk count as a copy

- Class: hang
- State: mended
- Found by: an independent test of the store, on ext4
- Cases: `blackout_at_a_station`
- Test: `a_power_cut_that_loses_the_logs_change_times_makes_no_copy` in `crates/node/src/disk/tests/copies.rs`

**How it showed.** After a blackout within seconds of a save, every voter waited for `restore-council`.

**Cause.** A start wanted the logs' change times to equal the last commit's. Commits use `fdatasync`, so the inodes came back older.

**Mended.** Only a later time counts, since putting a file back cannot make its inode older. Syncing the inodes would have cost a journal commit in each save after a pause.

**Cost.** A restore in place is missed if it follows a power cut, the tally is no newer than the backup, and the clock was set back too.

**The rigs.** `rigs/powercut` kept the boot id and the inode times, which hid this. Its `reboot` now loses both, as `a_power_cut_that_loses_the_times_of_files_does_not_make_the_only_voter_a_copy` shows on a real process.
The simulator's disk has no inodes, and is told its storage id. So it is the drive of the node's own tests that lags.
