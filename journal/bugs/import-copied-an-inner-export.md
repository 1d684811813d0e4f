# Importing a folder with an export inside copied every document under a new name

- Class: promise
- State: mended
- Found by: a tester of the clients
- Cases: none
- Test: `an_export_inside_an_imported_folder_is_left_out` in `crates/daemon/tests/processes/files.rs`

**How it showed.** `export work/manuals` and `import work` made `manuals/log` beside `log`, for good.

**Cause.** Bases were looked for only above the folder.

**Fix.** A folder with bases of its own is left out, with a note.

**Cost.** None.

**Independent reading.** Read the change. A subfolder that was once imported by itself is left out too, with the same note.
