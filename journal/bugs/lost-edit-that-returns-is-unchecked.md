# An edit that damage took, and a shipmate brought back, is `unchecked`

- Class: promise
- State: mended
- Found by: the fuzzer, in seed 3607590984, at 0d3d1b5b with a stricter check of retries
- Cases: none
- Test: `an_edit_that_damage_took_and_a_shipmate_brought_back_is_judged_again` in `rigs/lab/tests/simulated/unsaid.rs`

**How it showed.** Edits that had provisional reports ended as `unchecked`, though their receipts and the markers were there to judge them by. Their text was in place.

**Cause**, from the trace and by reading. Damage took the edits from their author's journal before any cut had them. The next look found them neither held nor stranded, and dropped their cases (`reports/looks.rs`).
A shipmate then issued them again. An `exact` that has had no last look reads as `unchecked`.

**Fix.** Such a case stays open for as long as its receipt does, and gets its last look when a cut has the edit. It does not keep receipts from expiring, as other open cases do,
since an edit that never comes back would keep them all for ever.
