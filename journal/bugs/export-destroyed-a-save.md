# `export` destroyed a change that was saved to the file while it worked

- Class: lost
- State: mended
- Found by: a tester of the clients
- Cases: none
- Test: `what_is_saved_to_a_file_while_it_is_replaced_is_not_destroyed` in `crates/daemon/src/files/bases/replacing.rs`

**How it showed.** A script added five lines a second to a file that a loop imported and exported. 67 of 201 ended in neither the file nor the document.

**Cause.** Several syncs lay between the look at the file and the rename over it.

**Fix.** It looks again just before, and swaps the two files in one step. If what comes out is not what it saw, that is kept beside the file, and named.
A program that holds the file open for longer goes on writing to the old one, as after any editor's save. Where the file system cannot swap, only the second look protects.

**Cost.** Two more reads of each file that is replaced.

**Independent reading.** By reading, links and folders never get as far as the swap, and the next `import` makes a new document of a `saved-during-export-…` that is left lying. On a real peer [an unreadable file stopped all later exports](unreadable-file-stopped-every-export.md), which is mended.
