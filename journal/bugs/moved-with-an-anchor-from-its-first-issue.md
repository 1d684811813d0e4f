# An edit that died twice is `moved` with an anchor that its author never saw

- Class: wrong
- State: mended
- Found by: the check from outside, seeds 715610238, 715610250 and 715610268 at 14b8a757
- Cases: none
- Test: `an_edit_that_dies_twice_is_not_moved_with_an_anchor_that_its_author_never_saw` in `rigs/lab/tests/simulated/withdrawals.rs`

**How it showed.** As `reports-true`: edits that were typed at the very start of a document, and had changed sides with nothing, were `moved`. No text was lost.
The start is only where the judge sees it. Elsewhere the author's own left neighbour has often been deleted too, which is a reason to move.

**Cause.** A re-issue anchors an insert at the nearest live character on its left in the old copy, which may have come there after it was typed. If that version dies too, it is stranded with the new anchor, and judged by it.
So a delete or a move of text that its author never saw beside it makes it `moved`. A member's first `exact` is [quiet](bystander-waits-for-a-claim.md), so its client hears only the `moved`.
The judge has long excused this, but only after an `exact` that it has heard. It was left as it is.

The script shows this, with `exact` in a control that dies once. The records have no claims, so for the three runs it is an inference, from one edit of each. In 715610238 and 715610250 the author came home, had edits
stranded again, and only then reported. In 715610268 the text to its left went from `exact` to `moved` in the same seconds.

**Tried.** An author keeps the first version of an `exact` edit until its last look. A trial had it ignore the loss of the later anchor if the first still stands: the start of the document, or a live character that is not stranded.
That mended the script, and the simulated tests, 1,000 fresh voyages and 2,000 plain seeds from 287516666 passed.
It does not help if a shipmate carries the edit: each re-issued change would have to take its first anchor to every holder.

**Independent reading.** The trial was left out, since it gave a false `exact`. On real peers it mended the needless `moved`. But [a restart can forget the first version](first-anchor-is-forgotten.md), and the trial then took the second anchor for the first.
An edit died three times, with such a restart, and the shore deleted its first and third anchors. Its final report was `exact` with the trial and `moved` without, in two runs of each. Without the restart the trial said `moved` too.
`an_edit_that_dies_again_has_moved_if_what_it_was_typed_after_is_gone` scripts that history. That bug must be mended first. Restored disks were not tried.

**The cure.** An outcome now [comes from the receipt](../reports-from-receipts.md), which has the anchor that the author saw.
