# `import` doubled a last line in brackets that both sides had corrected alike

- Class: wrong
- State: mended
- Found by: an independent tester of the page and of import's merge
- Cases: none
- Test: `the_same_change_counts_once` in `crates/daemon/src/files/merge/tests.rs`

**How it showed.** Both sides made "(see page 4)." of "(see page 4)". It stood twice, with a warning.

**Cause.** [The fix for a first entry](import-dropped-a-first-entry.md) took whatever replaced such a line for an entry.

**Fix.** A line that has only grown, or has kept half of its words, is a correction, and stands once. It is still named.

**Cost.** Two equal entries that read much like the stub which they replace count once, with that warning, as [in the place of any other line](import-dropped-an-entry.md).

**Independent test.** On a real peer, "(see page 4)." stands once, and "Took 1 drum." for "(none yet)" twice. "1 drum taken" for "(no drum taken)" stands once, as the cost says. All are named.
