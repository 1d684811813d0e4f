# After a stop between two renames, a rebuilt table no longer said that it may be old

- Class: lost
- State: mended
- Found by: an independent tester of the disk fixes, by reading, and shown on the disk's layer alone
- Cases: none
- Test: `a_rebuilt_table_that_may_be_old_says_so_after_a_stop_between_its_rename_and_its_paritys` in `crates/node/src/disk/tests/failing.rs`

**How it showed.** A table had lost its header and its parity. The start that rebuilt it stopped after the new table had its name, and before its parity had.
The next start took it for current.

**Cause.** Only the new parity says that the table may lack the last commit. Such a table used to pass for a copy at least, until [that was mended](rebuilt-table-passed-for-a-copy.md).

**Fix.** The next start finishes the second rename.

**Cost.** None.

**Independent reading.** By reading, and on the disk's layer. [An error passed for a missing file](failed-look-up-skipped-a-rename.md), which is mended.
