# A large import was cut in mid-line

- Class: wrong
- State: mended
- Found by: the audits of 0d7b917
- Cases: `large_import_beside_a_colleague`
- Test: `a_large_paste_leaves_the_line_below_it_to_a_colleague` in `crates/daemon/tests/processes/files.rs`

**How it showed.** 9 MB of rows went in above a line that a colleague had corrected. Their line ended up above the rows, and its old wording was back
below.

**Cause.** A step ended in half a row, which joined the next line and made that look changed.

**Fix.** Steps end at line ends. They also grow again after one that was too large.

**Cost.** None.

**Independent reading.** Four imports of 24,000 changes, which take several steps, each met some thirty rows that a colleague had changed, dropped or
written under. Every text came out right.
