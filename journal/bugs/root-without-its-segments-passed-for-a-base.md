# At a write-off, a root that had lost its segments passed for the whole base

- Class: lost
- State: mended
- Found by: `driftline-lab fuzz --bad-disks --folders`, seed 3093101409, which replays at 932b5024
- Test: `a_root_that_has_lost_its_segments_gives_way_to_a_newer_remnant`, and the two after it, in `rigs/lab/tests/simulated/segments.rs`

**How it showed.** The leader compacted a delete into a base's first segment. Blobs then vanished from its disk, and it later pieced the document together at a write-off.
It joined no segments, yet said that its copy held the base's checkpoint. The deleted text was back. A script shows worse: the fleet also gave up edits that a sound neighbour had sent as a remnant.

**Cause.** A start knows that a base has segments only by finding their list. Without that, the document is rightly incomplete, but `piece_together` dated its root by the checkpoint of the whole base.

**The cure.** The catalog already stores the whole base's text bytes and markers, and any segment that changes the text changes one of them. A root with other sizes is *bare*, and its checkpoint is unknown.
It is kept only if it shows an edit that the remnant lacks: an id beyond that cut, or text that it has purged. The leader reports a loss in that document either way.
For a bare root it tells the checker the root's own ids, and the later of the remnant's checkpoint and the base's last purge. Nothing new is stored.

**What was rejected.**

- *To call a bare root unreadable.* In the seed the root was far newer than the remnant, so that would have lost more.
- *To compare the sizes at every load.* A crash can undo a compaction and keep a later write of the metadata, so a sound base could fail that.

**What is left.**

- Edits that only those segments had are lost, since nothing else says whose segments they are. The seed's delete is one, so its text would still come back.
- If a purge has left nothing of the streams that made a root newer, the remnant is taken, and that deleted text is back.
- Until the document is mended, its old copy is made from the root, and shows older text.
