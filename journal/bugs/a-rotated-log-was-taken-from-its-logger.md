# `mirror` deleted the file that another user's logger had open

- Class: lost
- State: mended
- Found by: an independent test of the clients
- Cases: `mirror_deletes_the_file_of_a_root_logger_after_rotation`, `mirror_deletes_the_file_of_a_root_logger_after_copytruncate`
- Test: `a_rotated_log_is_not_taken_from_a_logger_that_cannot_be_seen`

**How it showed.** A root logger's file was rotated, and a colleague added a note before the next reading. The update unlinked the file, and every later reading was in no file and no document.

**Cause.** The system does not tell who writes to another user's file. `mirror` then kept it only if its last save had added to its end, and a rotation is no such save.

**Fix.** A rotation marks the file as a log too, and the mark stays until the path is known to have another file.

**Cost.** Where writers cannot be seen, as on macOS, more updates leave the old file beside the new, for a month.
