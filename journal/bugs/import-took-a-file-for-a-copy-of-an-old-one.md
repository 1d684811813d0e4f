# `import` dropped an entry because the file equalled one of long ago

- Class: lost
- State: mended
- Found by: an independent tester of the changes to import's merge
- Cases: `import_takes_a_typed_entry_for_last_weeks_file`
- Test: `a_file_that_equals_one_from_before_its_export_is_no_copy_of_that` in `crates/daemon/tests/processes/files.rs`

**How it showed.** An entry was imported, and the list emptied. Then the same entry was both typed and put in a new export. It stood once, with a warning.

**Cause.** [The record of imports](import-dropped-an-entry.md) had only digests, so a file passed for a copy of any equal one, however old.

**Fix.** Each record also has the id of its edit. It counts only if the document has that edit, and the file's base had not.

**Cost.** A record is 32 bytes where it was 16, and is written once its edit is saved. If an import is killed just before that, and a copy of its file is imported before it is run again, the entry stands twice, with a warning.
