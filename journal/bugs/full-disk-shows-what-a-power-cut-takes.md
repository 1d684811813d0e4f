# On a full disk, a read showed another's delete, which a power cut then took back

- Class: wrong
- State: mended
- Found by: the check from outside, seed 8532666 with folders, at 988ee398
- Test: `what_a_full_disk_shows_outlasts_a_power_cut` in `crates/daemon/tests/processes/disks.rs`

**How it showed.** As `deleted-stays`. A peer's disk filled just as another's delete arrived. 80 ms later an unconfirmed read there lacked the deleted text, though no socket had been told of that.
After a power cut that undid unsynced writes, the peer showed the text again, unconfirmed, until it had caught up 0.2 s later. Nothing was lost. That peer still held every folder.

**Cause.** A commit reached the first file of the log, and the disk refused the second. It also refused the write that takes a commit back. The stand-in that serves reads
then found that commit, which was never synced. That run's record was not kept, so this is the way that the test reproduces.

**Fix.** The logs are always synced before a stand-in reads them, and not only at a start.
