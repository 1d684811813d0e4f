# A member's edit followed another peer's moved passage, with no report

- Class: promise
- State: mended
- Found by: `promises-short`, in a run of `make test` on a busy machine, and traced by an independent test of the core
- Cases: none
- Test: `so_is_it_if_it_typed_inside_anothers_passage_that_has_moved` and `so_is_it_if_text_that_it_had_not_seen_has_come_beside_the_passage` in `rigs/lab/tests/simulated/crews.rs`

**How it showed.** A member typed inside a removed ship's stranded passage. That came home at another place, and passed a third edit. Two peers showed both orders, and the member's edit had no report.

**Cause.** Its report was quiet. [The earlier fix](follower-of-a-moved-edit-is-quiet.md) ended the quiet only of what followed the peer's own moved edits.

**Fix.** Quiet now needs grounds. When such an edit is made, the peer notes the nearest settled character on each side. At each look the report stays quiet only if, between those two,
all text is its own or waited with it, and no passage has lost its anchor. After a restart between two looks it no longer knows what waited, and tells.

Both tests are needed. A stranger's text may reach the author only after its last look, while a passage can pass such text and keep its anchor. An edit with no text left stayed quiet, [wrongly](deleted-follower-is-quiet.md).

**Not chosen.** To report every edit that is issued again would remove the mechanism, but gives each bystander a report for each key. To let the judge read the quiet reports would loosen it.

**Left.** A passage that keeps its anchor can still pass a concurrent insert that comes after the last look. That is [the known exception](stranded-inserts-change-sides-on-a-third-peer.md).

**Cost.** For each edit beside stranded text, one more pass over the document and about 40 bytes on disk. The reports' slot has a new kind of entry.
