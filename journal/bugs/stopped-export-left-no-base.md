# After a stopped `export`, later changes to one file could not be imported

- Class: hang
- State: mended
- Found by: a tester of the clients
- Cases: none
- Test: `a_file_keeps_the_right_base_wherever_its_export_is_stopped` in `crates/daemon/src/files/bases/replacing.rs`

**How it showed.** Ctrl C nearly always left one file with no base. Once that was edited, `import` asked for an export and `export` for an import.

**Cause.** The old base was removed before the file was replaced, and the new one written after.

**Fix.** The new base is written beside the old one first. The next command sees by the draft whether the file was replaced, and keeps the base that fits.

**Cost.** A replaced file's base is written twice.

**Independent reading.** Killed 40 exports of twelve files on a real disk, then edited every file and imported. Each document had both sides' lines once. Power cuts were only read.
