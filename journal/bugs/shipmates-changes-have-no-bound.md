# A shipmate's changes were not held to the size of one batch

- Class: security
- State: mended
- Found by: [the audits](../audits.md), by reading
- Cases: none
- Test: `the_changes_of_an_old_copy_take_no_more_memory_than_one_batch` in `crates/protocol/src/replication/old_copies.rs`

**Cause.** The changes that come with an old copy could unpack to 1 GiB, where a batch has 256 MiB. A batch's limit would have stopped a crew from sharing over 750,000 stranded keystrokes.

**Fix.** Of a keystroke's 352 bytes, 255 were for its document's name, which an old copy does not keep. It now has a batch's limit, without the names. That is 2.7 million keystrokes, against 3.0 million.

**Not chosen.** Several batches would save nothing, since a merge needs them all at once.

A member can still make a neighbour hold 1 GiB, with one message or one delta. [Those limits](../../docs/protocol.md#limits) are unchanged.
