# A thief's deletes in a ship's new text come home

- Class: wrong
- State: partly mended
- Found by: an independent test of recent fixes
- Cases: `a_thiefs_delete_comes_home_after_32_mib`, which is expected to fail, for the limit
- Test: `the_crews_words_come_home_once_and_in_order_whatever_the_thief_has_done` in `rigs/lab/tests/simulated/leaving_a_thief.rs`, and `edits_come_back_from_a_dropped_folder_and_without_the_thiefs_deletes_in_them` in `crates/daemon/tests/processes/captures.rs`

**How it showed.** Under a thief's council a ship writes "Do not open", and the thief deletes "not ". After the return the fleet reads "Do open", with no conflict. A new document that the thief has wiped stays out.

**Cause.** Only the text that the old data shows is read. A marker has no text, and history may never have had it.

**Fix.** A returning laptop [replays its own saved changes](../replaying-saved-changes.md).

If the thief also has the document's history erased, the deleted text is on no disk. The record keeps its ids, and a "…" under a conflict's mark takes its place.

**Limit.** A change of which there is no record comes home as it last read: one that an earlier build saved, or one before the last 32 MiB. Its deleted text is in no slot.
