# Undoing a wipe brought back a step that a ship had deleted

- Class: lost
- State: partly mended
- Found by: an independent test of conflicts
- Cases: `restore_undoes_a_ships_deletion`, `k29_invented_word_has_no_conflict`
- Test: `undoing_a_wipe_does_not_undo_anothers_delete_in_silence` in `rigs/lab/tests/simulated/conflicts/crossings.rs`

**How it showed.** The step was back on every peer, with no conflict. So was a last line that one person deleted and another pasted anew.

**Cause.** All that the ship's seal named was gone, which counted as harmless. At the end of a text, anything that followed passed for appended entries.

**Fix.** Either author publishes a dispute, if new text stands where the passage's markers are, or both have deleted the end of the text (`seals/retyping.rs`).
Cleanup can take the markers within seconds, and 106 of 20,000 seeds of `fuzz --crossings` failed. Without them, it now goes by a shared end of the text, or by the same words in the new lines.

**Cost.** It shows only once one of the two authors is in contact.

**What is left.** A few seeds still fail, such as 7002202: a paste of the whole text brings back a deleted word, unmarked. They were not traced.
