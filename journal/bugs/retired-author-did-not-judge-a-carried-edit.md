# A retired peer said `unchecked` of an edit that it could have judged

- Class: promise
- State: mended
- Found by: the fuzzer, in seed 3637775481, at d8b544b4
- Test: `a_carried_edit_is_judged_if_its_author_reads_of_its_cut_and_of_its_own_retirement_together` in `rigs/lab/tests/simulated/reports.rs`

**How it showed.** A shipmate had carried the edits, and their author had them back. It then read of a cut with them, and of its own retirement, in one update.

**Cause.** Recovery made its last reports before cleanup, later in the same poll, found that it held that cut.

**Fix.** A peer that is shut out takes up a complete checkpoint first.
