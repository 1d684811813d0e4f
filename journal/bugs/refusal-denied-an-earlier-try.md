# After a lost disk, a saved edit's retry was refused with no word of doubt

- Class: wrong
- State: mended
- Found by: an independent check of clients' records, in 21 of 90 runs
- Test: `a_refusal_on_an_old_disk_does_not_deny_that_an_earlier_try_was_saved` in `rigs/lab/tests/simulated/retries.rs`

**How it showed.** The retry, or `GET …/edits?id=`, got `no-such-document` or `not-held` without `maybe_saved_before` (A1, A10, A12). A client takes that for "not saved", and may enter the text again.

**Cause.** Only the three answers that speak of an id or a run were ever put in doubt. An old disk may lack the document itself, or the text that a patch's position is in.

**Fix.** Every refusal whose ground may be newer than the first try carries the flag while receipts may be missing. Its code and status are as before.

**Cost.** For a day after a lost disk, first tries get the flag too. The peer cannot tell them from retries.
