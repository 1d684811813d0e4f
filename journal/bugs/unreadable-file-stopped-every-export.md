# `export --replace` over a file that it could not read stopped every later export to that folder

- Class: promise
- State: mended
- Found by: an independent tester of the clients' fixes
- Cases: none
- Test: `a_file_that_cannot_be_read_is_replaced_and_leaves_the_bases_usable` in `crates/daemon/src/files/bases/replacing.rs`

**How it showed.** One file belonged to another user. After `export --replace`, the next export said "cannot write in" the folder, and `import` asked for an export.

**Cause.** [The swap](export-destroyed-a-save.md) made that file the draft, which every later command has to read.

**Fix.** A file that cannot be read is renamed over, as before.

**Cost.** None.
