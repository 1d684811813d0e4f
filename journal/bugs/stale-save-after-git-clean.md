# After `git clean -fdx`, a stale save deleted a colleague's line

- Class: lost
- State: mended
- Found by: an independent test of the fixes to `mirror`
- Cases: none
- Test: `a_stale_save_deletes_no_colleagues_line_after_the_bases_were_removed` in `crates/daemon/tests/processes/habits.rs`

**How it showed.** vim had a file open while a colleague added "FUEL LEAK". `git clean -fdx` removed the bases. The next save took the line from every peer, with no conflict.
It came with [the fix that lets a mirror go on](mirror-stopped-for-one-mishap.md) without its bases, and was in no release.

**Cause.** A file that the mirror found with no base was taken to be the oldest text that any editor had.

**Fix.** If its document has text, that counts as new to every editor, as when the mirror first writes a file.

**Cost.** The first save of such a file deletes only what it can prove, and marks the rest as a conflict.
