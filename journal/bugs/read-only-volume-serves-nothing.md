# A peer that was started on a read-only volume served no reads

- Class: promise
- State: mended
- Found by: a tester, at 88f13e35
- Cases: none
- Test: `a_peer_that_starts_on_a_read_only_volume_serves_reads` and `a_peer_that_starts_on_a_volume_whose_syncs_fail_serves_what_was_synced` in `crates/daemon/tests/processes/chores.rs`

**How it showed.** It answered 503 until the volume could be written again (F9). One that was already running went on serving reads.

**Cause.** A start syncs the logs before it shows anything, and opened them for writing to do so.

**Fix.** On a read-only volume it syncs them through descriptors for reading.

If that sync fails too, as on a volume that errors have made read-only, the kernel may hold writes that never reached the disk. The start then looks for other proof (`disk::was_synced`).
The tally names the last commit that was synced, so the logs must end there. They are emptied only once a flush is durable, so the table must not be ahead of them.

**Cost.** On such a volume, each try reads the data folder once more.

**What stays.** If the last commit is itself in doubt, reads get 503 until the volume is mounted afresh. Its sync may have failed, or only the tally's rename after it. To show it could break S4, and to hide it S1.
The test uses copies of the logs that cannot be synced. No volume with real errors was tried.

**A tester's try.** A member was killed six times amid writes, and each time started on a read-only mount. It showed all 464 saved edits, was neither `confirmed` nor `fresh`, and saved nothing. It went on with the same text once it could write, with or without a restart.
