# After `data` was lost, history took a restored document for trashed

- Class: lost
- State: mended
- Found by: an independent test of the operator's tools
- Cases: `guide_after_refill`, `stale_empty`
- Test: `a_document_that_left_the_trash_while_the_data_was_lost_is_dated_by_its_next_deletion`

**How it showed.** A document left the trash while a peer was without its `data`. When it was deleted again, `trash` printed the time of its first deletion, and going back to that took out all the good work since.

**Cause.** A start squared history's trash only with the documents that it found, and an empty disk has none. No note tells of a document that arrives live.

**Fix.** A start also notes that each document which it lacks is no longer in the trash. One that arrives still deleted is dated by that arrival.
