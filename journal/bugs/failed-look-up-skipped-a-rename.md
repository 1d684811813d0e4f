# A start that could not look a file up left a rebuilt table without its doubt

- Class: lost
- State: mended
- Found by: an independent tester of the disk fixes, by reading, and shown on the disk's layer alone
- Cases: none
- Test: `a_rebuilt_table_keeps_its_doubt_through_a_start_that_cannot_look_its_parity_up` in `crates/node/src/disk/tests/failing.rs`

**How it showed.** A rebuilding [stopped between its two renames](rebuilt-table-lost-its-doubt.md), and the next start got an error when it looked for the draft's parity. It made a new parity, and took the table for current.

**Cause.** `finish_renames` took any error for "no such file". Its sibling, seen only by reading: an old draft was removed before its parity, so a stop between the two left what passes for the parity of a finished copy.

**Fix.** The error fails that try at opening the disk. A draft's parity is removed first, and the draft only if that has worked.

**Cost.** None.

**Independent reading.** A real peer rebuilt its table beside a leftover draft, and beside a draft's parity alone, and reported the damage. With a parity that could not be looked up it said that the disk had failed,
and went on by itself once that was over. Nothing was found.
