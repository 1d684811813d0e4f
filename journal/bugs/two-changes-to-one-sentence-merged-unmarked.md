# "55 psi" and "45 bar" gave "55 bar", unmarked

- Class: wrong
- State: mended
- Found by: an independent test of conflicts
- Cases: `k31_number_and_unit_mix`
- Test: `changes_within_one_sentence_are_a_conflict_after_a_short_outage_too` in `rigs/lab/tests/simulated/conflicts/crossings.rs`

**How it showed.** Two people who were apart changed different words of one sentence, and the result was a sentence that neither had written.

**Cause.** Only words right beside each other were compared, and after an outage of under 90 seconds not even those.

**Fix.** An author compares its wording with any late seal in the same sentence (`seals/pairs.rs`). An edit in doubt is late once another's change has met its line. A seal that is loaded after a restart copies its line again.

**Cost.** Independent changes to one sentence, or one line of code, are a conflict. [The journal](../proof-for-conflicts.md) has the bytes.
