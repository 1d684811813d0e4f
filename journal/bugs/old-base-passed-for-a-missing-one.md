# A leader that had joined again without a document pieced it together from a base that was too old

- Class: lost
- State: mended
- Found by: an independent reader
- Cases: none
- Test: `a_leader_that_joined_again_without_a_document_does_not_take_its_old_base_for_a_new_one` in `rigs/lab/tests/simulated/mending.rs`

**How it showed.** An independent reader scripted it. A peer lost its ledger, joined again through a damaged neighbour, and led a write-off.
A line that a sound ship held then vanished from every peer, and the ship reported nothing.

**Cause.** A peer that is told to do without a document notes the neighbour's checkpoint as its base's, and keeps the older base that it had.
`piece_together` took that for newer than the remnant.

**Fix.** `BaseInfo::left_at` says which checkpoint such a base really holds.

**Cost.** A new field on disk.

**Independent reading.** By reading only: every use of a base's checkpoint, and what resets `left_at`. A peer that does without a base sends no remnant of the old one. Found nothing.
