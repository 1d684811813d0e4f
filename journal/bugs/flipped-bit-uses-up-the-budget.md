# A bit in `usage.json` silences the whole site

- Class: wrong
- State: mended
- Found by: an independent test of folders and metered links, on real peers
- Cases: none
- Test: `a_count_that_the_disk_has_changed_is_not_believed` in `crates/node/src/bill/tests.rs`

**How it showed.** A 1 became a 9 in one laptop's file. Its shipmate then counted 9.1 MB for 1.1, and was out of budget.

**Cause.** The file had no checksum, and counts merge by the greater.

**Fix.** Both files of usage have one. A file that fails it is left out, and the shipmates' copies fill the gap. One from an earlier build is taken as it is.

**Cost.** A laptop that is alone loses the counts of a damaged file, but for the last two days.
