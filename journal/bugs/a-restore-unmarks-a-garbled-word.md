# A garbled word that is wiped and restored has lost its conflict

- Class: wrong
- State: partly mended
- Found by: an independent test of conflicts
- Cases: `restore_unmarks_a_garbled_number`
- Test: `a_garbled_word_that_is_wiped_and_restored_has_its_conflict_again` and `a_garbled_word_that_one_wipes_and_another_restores_has_its_conflict_again` in `rigs/lab/tests/simulated/conflicts/crossings.rs`

**How it showed.** "58 psi" stood under a conflict. The document was wiped and restored, and "58 psi" was unmarked. Cutting and pasting the line does the same.

**Cause.** The delete ends the conflict, and history keeps no seals.

**Fix.** The peer that deletes it keeps the line and its sides among its own wordings, and disputes the passage again when anyone types that line anew (`seals/dormant.rs`).

**Cost.** Each paste into such a document reads its kept wordings, for 30 days or until the line is back.

**What is left.** If another peer restores the line, it is unmarked until the one that deleted it is in contact. A published note would keep deleted text on every peer. Nor does a passage come back with its conflict if over 400 of its characters were typed in a row.
