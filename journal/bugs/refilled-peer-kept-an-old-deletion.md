# After `data` was lost, history took a restored document for trashed

- Class: lost
- State: mended
- Found by: an independent test of the operator's tools
- Cases: `guide_after_refill`, `stale_empty`
- Test: `a_document_that_left_the_trash_while_the_data_was_lost_is_dated_by_its_next_deletion`, `a_document_that_the_disk_has_lost_from_its_trash_is_not_taken_for_live_until_it_is_back`

**How it showed.** A document left the trash while a peer was without its `data`. When it was deleted again, `trash` printed the time of its first deletion, and going back to that took out all the good work since.

**Cause.** A start squared history's trash only with the documents that it found, and an empty disk has none. No note tells of a document that arrives live.

**Fix.** For a trashed document that a start lacks, the time until it is back is in doubt. One that arrives deleted is dated by that arrival, since it may have been deleted again.

**What failed.** Noting at the start that it had left the trash. A restore to a time before the refill then brought old trash back.
