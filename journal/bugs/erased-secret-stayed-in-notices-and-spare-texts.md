# An erased secret stayed in a notice of a new order, and in the table of a returning ship

- Class: security
- State: partly mended
- Found by: independent tests of the operator's tools and of a record
- Cases: `swap`, `erase_ship`
- Test: `a_third_peer_says_so_when_an_exact_edit_changes_sides_with_a_concurrent_one`, `an_erasure_clears_the_free_space_after_the_text_that_a_ship_has_put_aside_is_gone`

**How it showed.** `GET /v1/reorderings` still quoted the password. On a ship that had been removed, `grep` found it in `blobs.redb`.

**Cause.** An erasure did not look at the notices. And a returning ship puts its whole text aside in case of an emptying, which it deleted only after the erasure had written the table anew for the last time.

**Fix.** A notice has "…" for each passage of which anything is deleted. The last pass of an erasure waits until no text of the document is put aside.

**Left.** An independent test found the secret still on a returned ship that had edited the same line. By its bytes, it is in a report about the ship's seal, and `reports/quotes.rs` matches only a document's own identity, never its companion's. That has no test, and no fix was tried.
