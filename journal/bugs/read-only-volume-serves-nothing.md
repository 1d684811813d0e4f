# A peer that is started on a read-only volume serves no reads

- Class: promise
- State: open
- Found by: a tester, at 88f13e35
- Cases: none
- Test: `known_issue_a_peer_that_starts_on_a_disk_it_cannot_write_serves_no_reads` in `crates/daemon/tests/processes/chores.rs`

**How it showed.** It answers 503 until the volume can be written again (F9). One that was already running goes on serving reads.

**Cause.** A start opens the logs for writing and syncs them before it shows anything. A volume goes read-only after errors, when the kernel may still hold writes that never reached the disk. To show those could show text that the next boot takes back (S4).

**Tried.** Nothing in code. It would take a second way to run, which reads past the kernel's cache and speaks to nobody. `driftline doctor --salvage` writes all the text to another disk.
