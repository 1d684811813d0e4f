# `import` took bases that it could not use for none, and misnamed files

- Class: wrong
- State: mended
- Found by: the audits of 0d7b917
- Cases: `import_from_a_read_only_export`, `import_of_a_file_with_another_owner`, `import_through_a_linked_folder`
- Test: `a_base_that_cannot_be_read_or_written_is_not_taken_for_none` in `crates/daemon/tests/processes/files.rs`

**How it showed.** An untouched, read-only export brought deleted text back. A file that had changed owner, or was given through a linked folder, made
a new document with another name.

**Cause.** Errors in finding the bases were dropped, and a lone file was named by its resolved path.

**Fix.** Bases that cannot be written are read all the same. Those that are damaged, or belong to none of the user, the file's owner and the folder's,
are an error. A lone file is named as it was given. Two files that stand for one document are refused, and imports on one peer take turns, so that two
without common bases cannot both add the same lines.

**Cost.** A second import on a peer waits for the first.

**Independent reading.** The fix was read, and its cases were run again and held. No new attack was run.
