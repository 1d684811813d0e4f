# A garbled word that is wiped and restored has lost its conflict

- Class: wrong
- State: partly mended
- Found by: an independent test of conflicts
- Cases: `restore_unmarks_a_garbled_number`
- Test: `a_restore_brings_a_mark_back_at_once_though_whoever_wiped_it_is_shut_down` and the rest of `rigs/lab/tests/simulated/conflicts/marks.rs`; `a_garbled_word_that_is_wiped_and_restored_has_its_conflict_again` and `a_garbled_word_that_one_wipes_and_another_restores_has_its_conflict_again` in `rigs/lab/tests/simulated/conflicts/crossings.rs`

**How it showed.** "58 psi" stood under a conflict. The document was wiped and restored, and "58 psi" was unmarked. Cutting and pasting the line does the same.

**Cause.** The delete ends the conflict, and history keeps no seals.

**Fix.** The edit that deletes or settles it publishes a note, and whichever peer brings the sentence back disputes it in the same commit (`seals/dormant.rs`).
A first fix kept the note on the deleter's disk, so the word was unmarked while that laptop was off.

**Several deleters.** If two peers, or two starts of one, each deleted part of a passage, only the last part had a note. So it was if both ends of its sentence were edited before the delete.
The first delete now publishes its note at once, in any text. And each sitting that changes a conflict's sentence leaves a note of it as it stood (`seals/sittings.rs`), so a restore to any version finds one.
The tests are `a_mark_comes_back_whole_though_two_peers_or_two_starts_have_each_deleted_a_part` and the two after it, and the last step of `fuzz --corrections`.

**What is left.** Text that has no stop or line break within 500 characters gets no note for each sitting. There, a version between a conflict's first delete and its last can come back unmarked, as can one from before it was typed into.
The scenarios' text is all of that kind, and those notes would cost them 4% more bytes or worse.

**Cost.** See [the decision](../marks-that-last.md).
