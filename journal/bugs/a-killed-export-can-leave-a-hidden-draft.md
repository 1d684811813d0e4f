# A killed export can leave a hidden draft with the old text

- Class: promise
- State: mended
- Found by: an independent test that killed `import` and `export` in a folder of 300 files
- Cases: none
- Test: `a_kill_leaves_no_draft_once_the_file_has_its_new_text`

**How it shows.** After about 70 kills and a last whole `export`, a file `.driftline-….draft` lay beside the documents in 2 of 4 runs, and in none of 4 at f6d0a51f, where one thread wrote them all.
The one that was read had an earlier text of its neighbour. No text is lost or doubled, and `import` leaves it out.

**Cause.** `settle` in `bases/replacing.rs` removed the note of the replacement before the displaced file. After a kill between the two, only the next replacement of that file removed it.

**Fix.** The displaced file goes first. A draft that was never swapped in still waits for the next export of its file, which is then due.
