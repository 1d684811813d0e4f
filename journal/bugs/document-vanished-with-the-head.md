# A document that vanished together with both copies of the store's head was never fetched again

- Class: wrong
- State: mended
- Found by: not recorded
- Cases: none
- Test: `a_document_that_vanishes_together_with_the_stores_head_is_fetched_again` in `rigs/lab/tests/simulated/mending.rs`

**How it showed.** The peer went on holding its checkpoint, and said that there was no such document.

**Cause.** Only the head counts the names, and without it the store took none to be missing.

**Fix.** Without its head the store says that names may be gone, and the peer joins again.

**Cost.** None worth naming: every document was fetched again anyway.

**Independent reading.** The change was read, and no fault was found in it. Nothing further was tried.
