# Damage to a returning peer took a saved edit, and no loss named it

- Class: lost
- State: mended
- Found by: the fuzzer
- Cases: none
- Test: `a_hole_in_a_journal_is_a_loss_though_the_preview_beneath_it_is_damaged_too` in `rigs/lab/tests/simulated/unsaid.rs`

**How it showed.** Fuzz seed 400370751 at bbf6b4a: "peer-1 lost … in ice to damage, and reports no loss". The peer had typed on a preview. Then the preview, the journal and
the receipts were damaged at once.

**Cause.** A start looked for holes only in a journal that it trusted. One whose preview was damaged was stranded whole, and what could not be read of it was passed over.
The audit of the receipts would have named the edit, but its receipt was gone too.

**Fix.** A hole in a journal is a loss of kind `unknown`, whatever else is damaged.

**Cost.** None.

**Independent reading.** By reading only: every path on which a start drops part of a journal now reports it.
