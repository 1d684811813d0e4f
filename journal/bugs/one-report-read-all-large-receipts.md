# One report read the receipts of hours of large edits into memory

- Class: hang
- State: mended
- Found by: `many_markers.py`, with no quorum for 170 s
- Cases: none
- Test: `the_report_of_one_key_does_not_read_a_day_of_large_edits` in `crates/protocol/src/reports/receipts.rs`

**How it showed.** When the council came back, the hub judged its own stranded keys. A save waited 4.9 s, and the hub grew to 267 MiB.

**Cause.** A look reads the whole bundle that has an edit's receipt. A bundle ended at 100,000 receipts or two hours, whatever their size, and this hub had saved thousands of edits of 2,000 patches each.

**Fix.** A bundle also ends at 200,000 inserts and deleted stretches.

**Cost.** None. A bundle that is on disk already stays as large as it is, until it expires.
