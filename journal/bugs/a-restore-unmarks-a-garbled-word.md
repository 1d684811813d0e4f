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

**The last key.** A key that deleted the last of a conflict, which that peer had cut before, left no note of it (`fuzz --corrections`, seed 4100000768). It now leaves its sitting's: `a_mark_comes_back_though_keys_have_deleted_the_last_of_a_conflict_that_was_cut_before`.

**Text that runs on,** with no stop or line break within 500 characters, now gets a note for each sitting within 16 characters of a conflict of up to 80: `every_version_of_a_marked_word_comes_back_marked_in_a_text_that_has_no_stop`.

**What is left.** A longer conflict in such text comes back only as it first or last stood, and a shorter one can stay unmarked if the text was changed a little further off on both sides. The scenarios' text is all of that kind.

| Tried: a note from each sitting | Bytes an edit, short `no-hubs` | Short `peak` | Its allocations, millions |
|---|--:|--:|--:|
| None | 17.1 | 10.2 | 19 |
| Within 128 characters of any conflict | 18.1 | 12.0 | 33 |
| Within 128 of a short one | 17.1 | 10.9 | 24 |
| That touches a short one | 17.0 | 10.3 | 19 |

Each is the mean of two seeds.

**Cost.** See [the decision](../marks-that-last.md).
