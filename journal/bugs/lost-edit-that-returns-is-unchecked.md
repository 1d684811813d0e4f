# An edit that damage took, and a shipmate brought back, is `unchecked`

- Class: promise
- State: open
- Found by: the fuzzer, in seed 3607590984, at 0d3d1b5b with a stricter check of retries
- Cases: none
- Test: none

**How it showed.** Edits that had provisional reports ended as `unchecked`, though their receipts and the markers were there to judge them by. Their text was in place.

**Cause**, from the trace and by reading. Damage took the edits from their author's journal before any cut had them. The next look found them neither held nor stranded, and dropped their cases (`reports/looks.rs`).
A shipmate then issued them again. An `exact` that has had no last look reads as `unchecked`.

**Considered.** Keeping such a case open is one line. But no receipt expires while any case is open, so an edit that never comes back would keep all receipts for ever.
A fix should open the case anew when a change of the peer's own arrives whose report is not final.
