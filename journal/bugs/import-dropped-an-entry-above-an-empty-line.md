# `import` dropped an entry from a log that ends in an empty line

- Class: lost
- State: mended
- Found by: an independent tester of the changes to import's merge
- Cases: `import_drops_an_entry_above_an_empty_last_line`
- Test: `an_entry_that_both_added_stands_twice` in `crates/daemon/src/files/merge/tests.rs`

**How it showed.** Two people added the same entry above a log's empty last line. It stood once, with a warning.

**Cause.** Only the very top and end counted as [the places of a log's entries](import-dropped-an-entry.md).

**Fix.** Empty lines at the top and the end are left out of account.

**Cost.** A last line that two people both found missing stands twice there too, with a warning.
