# An edit that a write-off had kept was called absent while its peer caught up with a second one

- Class: wrong
- State: mended
- Found by: `fuzz --folders`, seed 4104001190 at 5d386a62
- Cases: none
- Test: `every_kept_history_passes`, with `rigs/lab/histories/kept-edit-before-a-second-write-off.txt`

**How it showed.** A write-off had kept an edit, and people had since deleted all its text. When its author read of a second write-off, the report said `absent` until the new base came, and then `exact` again.

**Cause.** A peer notes which of its edits each write-off has kept. It distrusted that note as soon as it had read of a later write-off, and went by the text, which had not passed that one yet.

**Fix.** A report goes by the note until its document has passed the later write-off. A retry is still in doubt from the reading on.
