# A revocation unlists attachments in silence

- Class: lost
- State: open
- Found by: an independent test of attachments
- Cases: none
- Test: none

**How it shows.** A peer attaches a file, and is revoked before a checkpoint has that. The file is in no list: not in `revoked-edits`, the trash or `losses`. `revoked-edits bring-back` returns the link, and not the file. Its bytes stay in `attachments/` on each peer that had fetched them, named by their hash.

**Cause.** The notes of what a revocation took out leave out hidden documents, and so tables.
