# A garbled word that is wiped and restored has lost its conflict

- Class: wrong
- State: open
- Found by: an independent test of conflicts
- Cases: `restore_unmarks_a_garbled_number`
- Test: `known_issue_a_garbled_word_that_is_wiped_and_restored_has_lost_its_conflict` in `rigs/lab/tests/simulated/conflicts/crossings.rs`

**How it showed.** "58 psi" stood under a conflict. The document was wiped and restored, and "58 psi" was unmarked. Cutting and pasting the line does the same.

**Cause.** The delete ends the conflict, and history keeps no seals.

**Fix.** None was tried. The delete could leave a dormant seal with the line and its sides, which wakes when that line is typed again. That would keep deleted text on every peer, so an erasure would have to reach it.
