# A peer that was refilling an empty disk counted as a copy

- Class: lost
- State: mended
- Found by: an independent test of the core
- Test: `a_peer_that_is_filling_an_empty_disk_is_no_copy_of_its_own_edits_or_of_others` in `rigs/lab/tests/simulated/last_copies.rs`

**How it showed.** A hut warned that it had the last copy of a ship's 30 documents. The warning went as soon as the ship started with an empty disk, and wiping the hut then lost 20 of them.
In a fleet of two, status said "Every member has them" during the refill.

**Cause.** An author in contact, and every member behind a stable cut, was taken to have the edits.

**Fix.** A neighbour whose subscription lacks the stable checkpoint, or its own edits, is no copy until it has been sent everything (`replication/filling.rs`).

**Cost.** The same warning shows while the only other keeper is a newcomer, or is back from a removal. Only the peer that feeds the empty disk knows of it.

**A tester's try.** A restart ended the warning, since the list was kept only in memory. It now has a slot, which is written when a peer enters or leaves it.
