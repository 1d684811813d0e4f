# An erased secret stayed in a notice of a new order, and in the table of a returning ship

- Class: security
- State: mended
- Found by: independent tests of the operator's tools and of a record
- Cases: `swap`, `erase_ship`
- Test: `a_third_peer_says_so_when_an_exact_edit_changes_sides_with_a_concurrent_one`, `an_erasure_clears_the_free_space_after_the_text_that_a_ship_has_put_aside_is_gone`, `an_erased_secret_leaves_a_removed_ship_that_has_typed_beside_it`

**How it showed.** `GET /v1/reorderings` still quoted the password. On a ship that had been removed, `grep` found it in `blobs.redb`.

**Cause.** An erasure did not look at the notices. And a returning ship puts its whole text aside in case of an emptying, which it deleted only after the erasure had written the table anew for the last time.

**Fix.** A notice has "…" for each passage of which anything is deleted. The last pass of an erasure waits until no text of the document is put aside.

**A third place.** An independent test found it on a returned ship that had typed right beside it. The ship's seal quoted it, and a report about that seal, which no client is shown, kept the seal whole.
An erasure now empties the reports about a document's seals too, and its last pass waits for them.

**Kept on purpose,** as [the manual](../../docs/history.md#erasing-a-secret) says: what may be the only copy of somebody's work. That is a report of a refused edit or of a loss, and `captured-1/`.
A secret that a ship types anew before it has heard of the order is new text, and needs another erasure.
