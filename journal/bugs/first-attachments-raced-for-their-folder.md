# A peer's first attachments raced to make their folder

- Class: promise
- State: mended
- Found by: `make test` on a clean clone, and two independent tests, of the connectors and of the command line
- Cases: `first_files_at_once_get_disk_failed`, `first_import_drops_a_picture`
- Test: `first_files_that_come_at_once_are_all_stored`

**How it showed.** The first `import` of a handbook left a picture out, with "the attachment cannot be stored: File exists". A second `import` worked.

**Cause.** `import` uploads 32 files at once. Two found `attachments/` missing, both made it, and the second took "it exists" for a failed disk.

**Fix.** `ensure_private_folder` accepts a folder that another has just made. The loser syncs the parent too, since it may store its file before the winner has.
History's folder was made in the same way, and now uses the same call.
