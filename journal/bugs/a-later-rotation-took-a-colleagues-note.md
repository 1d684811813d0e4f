# Under `mirror`, a later rotation took a colleague's note out of every document

- Class: lost
- State: mended
- Found by: an independent test of the clients
- Test: `nor_does_it_leave_with_an_archive_that_is_packed_or_dropped_later`

**How it showed.** A colleague wrote a note in a mirrored log, and it moved to `wind.log.1` with the rest. When `logrotate` packed or dropped that archive, the note went, with no conflict. Only history had it.

**Cause.** A colleague's lines stay when a rotation takes the rest out of sight. But the archive's file had been imported like any other, so all its lines counted as this folder's own.

**Fix.** Before a rotation takes lines out of a document, the archive's base learns which of them are colleagues' (`rotation::hand_over`). That repeats from archive to archive.

**Cost.** The note stays in the last plain archive, as a conflict, until someone settles that.
