# A revocation unlists attachments in silence

- Class: lost
- State: mended
- Found by: an independent test of attachments
- Cases: none
- Test: `what_a_revocation_unlists_is_told_and_brought_back`, `an_emptying_that_is_brought_back_leaves_the_file_in_the_trash`

**How it shows.** A peer attaches a file, and is revoked before a checkpoint has that. The file is in no list: not in `revoked-edits`, the trash or `losses`. `revoked-edits bring-back` returns the link, and not the file. Its bytes stay in `attachments/` on each peer that had fetched them, named by their hash.

**Cause.** The notes of what a revocation took out left out hidden documents, and so tables.

**Fix.** They now have the tables of attachments. A holder adds those lines again with a mark, so that a revoked peer's emptying cannot count on the holder's authority.
