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

**What is left.** If two peers, or two starts of one, each delete part of a passage, only the last part has a note. The rest can come back unmarked.

**Cost.** See [the decision](../marks-that-last.md).
