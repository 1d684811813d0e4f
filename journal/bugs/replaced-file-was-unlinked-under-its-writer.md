# An update cut off a logger, a hard link, or a save that had paused

- Class: lost
- State: mended
- Found by: an independent test of the clients
- Cases: none
- Test: `a_logger_that_holds_its_file_open_loses_no_reading` in `crates/daemon/tests/processes/habits.rs`, and `no_save_deletes_doubles_or_garbles_what_its_author_did_not_touch` in `crates/daemon/tests/processes/mirror_days/mod.rs`

**How it showed.** After a colleague's note, a logger's readings were in no file and no document. Lines that were added during the update could be overwritten.

**Cause.** The replaced file was unlinked, or renamed back over the new one.

**Fix.** It is kept with its base and versions, and imported until its writer closes it. That costs one more sync for each file. At first a kept file had no versions, and lost its base if its document was trashed. The random days showed that each lost a line.

They also showed that an editor's save in a kept file is doubled by that editor's next save. So a file that was rewritten at the last moment is swapped back, if nobody has touched the new one. One that only grew is kept, since that may be a logger's doing.
