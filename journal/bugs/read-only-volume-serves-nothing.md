# A peer that was started on a read-only volume served no reads

- Class: promise
- State: partly mended
- Found by: a tester, at 88f13e35
- Cases: none
- Test: `a_peer_that_starts_on_a_read_only_volume_serves_reads` in `crates/daemon/tests/processes/chores.rs`

**How it showed.** It answered 503 until the volume could be written again (F9). One that was already running went on serving reads.

**Cause.** A start syncs the logs before it shows anything, and opened them for writing to do so.

**Fix.** On a read-only volume it syncs them through descriptors for reading.

**Cost.** None.

**Tried.** If that sync fails too, as it should on a volume that errors have made read-only, it still serves nothing. The kernel may hold writes that never reached the disk, and to show those could show text that the next boot takes back (S4).
Only a read-only mount was tested, and no such volume.
`known_issue_a_peer_that_starts_on_a_volume_whose_syncs_fail_serves_no_reads` shows it, with copies of the logs that cannot be synced.

**A tester's try.** A member was killed six times amid writes, and each time started on a read-only mount. It showed all 464 saved edits, was neither `confirmed` nor `fresh`, and saved nothing. It went on with the same text once it could write, with or without a restart.
