# A document that was damaged on the only holder of the newest cut could only be given up

- Class: lost
- State: mended
- Found by: the audits of 0d7b917
- Cases: `lone_voter_cannot_be_mended`
- Test: `a_lone_voter_that_is_damaged_is_mended_from_an_older_copy_and_loses_only_what_no_disk_has` in `rigs/lab/tests/simulated/mending.rs`

**How it showed.** One bit past parity on a lone voter that had cut one more line. The document stayed damaged, the sound line was never delivered, and cleanup
stopped (fuzz seed 1550335511, the story `lone_voter_damage`). The same held for the leader at a write-off. A retry of a lost edit of that cut was told "saved".

**Cause.** A damaged peer took no base older than its checkpoint, and nobody else could reach that checkpoint without it.

**Fix.** A starved neighbour sends its older copy as a remnant, which waits in memory. If that accounts for every id of the cut, the document is mended at once.
Otherwise the cut counts as lost, and at the write-off the leader pieces the
document together from the newest readable base and every readable change (`repair/piece_together.rs`). Its own edits that are still missing are named, and a retry of them takes effect.
Stepping the damaged peer back to the older checkpoint was considered, but cannot keep a base that is ahead, or place an edit whose anchor is lost.
The policy no longer removes the members that a damaged leader keeps waiting, whose returns had kept the write-off from ever coming.

**Cost.** If an edit may be missing, a write-off: it waits for every member or for an operator, and every peer fetches every document again. A new form of base on the wire, and two new fields on disk.

**Independent reading.** 4,000 fuzz seeds that were bent towards this fault split no text, though only 14 reached `complete`. Of 600 random histories with removals, deletes and a hole in the voter's journal,
543 reached it and kept every promise. The others ended early, since the script typed in the document while it could not be read. Scripts found [a silent loss](old-base-passed-for-a-missing-one.md) and [a wait](remnant-stops-at-a-damaged-peer.md), which are both mended.
Damage on the leader at a write-off now has a test: `a_document_that_is_damaged_on_the_leader_at_a_write_off_is_mended_from_another_copy`.
