# A peer deleted a colleague's typing, which read like its own restore

- Class: lost
- State: mended
- Found by: an independent test of all features under faults, and one of conflicts
- Cases: `restore_deletes_a_colleagues_typing`, `settlement_eats_a_longer_number`, `settlement_cuts_a_side`, `k26_two_restores_double_the_manual_unnoticed`, `k26_two_restores_double_two_words`, `k26_two_restores_take_hours_to_become_one`, `restores_apart_double_a_page`, `revocation_doubles_a_restored_text`
- Test: `a_restore_deletes_no_typing_that_reads_like_its_own` in `rigs/lab/tests/simulated/conflicts/crossings.rs`

**How it showed.** A ship made "10 psi" read "100", while the shore deleted a "0" and restored it. They ended with "10", unmarked. Yet two real copies of a long restore both stayed.

**Cause.** Any equal text beside a settlement's or a restore's seal was deleted, whoever had typed it and however it went on. Only a seal with one stretch was looked at.

**Fix.** Both copies must be the whole of what a settlement or a restore typed there, by its own seal, and untouched (`seals/copies.rs`). The lower ids stay. A first version let a reader's settlement delete by position, so that it and an author could each take one copy. Both now take the same.

**Cost.** Those seals stay until every member has their edit.

A person who deletes one copy by hand meanwhile [keeps the other](both-equal-copies-were-deleted.md).
