# Moving a mirrored file emptied its document

- Class: lost
- State: mended
- Found by: an independent test of the clients
- Cases: `moved_file_wipes_its_document`, `gzip_by_hand_cuts_off_a_logs_head`
- Test: `a_file_that_is_moved_or_packed_by_hand_keeps_its_document`, `a_log_keeps_its_lines_for_as_long_as_its_archive_is_refused`

**How it showed.** Someone adds one line to `draft.md` with `echo >>`, and later moves the file into a protected folder. The document was emptied, and the new file refused, so its 30 steps were in no document.
After `gzip met.csv`, the logger's next line deleted the heading.

**Cause.** One appended line made a file a log, and then any new name passed for its archive. An archive counted as soon as it lay in the folder, whether or not it could be imported.

**Fix.** A file that has gone is begun anew only beside a name of its archives. Otherwise it comes back, like any other. A log loses its lines only once the archive's base has them all, which it gets when its edit is saved.
One look imports in rounds, so that a chain of archives still takes no longer. If the archive is refused, the log waits and says for what.

**Cost.** A logger that moves its file to a name of its own, and makes no new one within a second, gets the old lines back. They then stand in both documents.
