# One old sector of the log threw away saved edits that its copy had

- Class: lost
- State: mended
- Found by: the audits of 0d7b917
- Cases: `old_first_sector_of_the_log`
- Test: `a_power_cut_and_then_any_harm_to_one_file_loses_no_commit` in `crates/node/src/disk/log/tests.rs`

**How it showed.** The log's first sector read as it had one flush earlier. Twenty unsent documents were gone, with no report. An old copy
gave the opposite: a report of a loss that had not happened.

**Cause.** A start took the generation from the log's first frame, and never looked at the copy's.

**Fix.** If the two begin with different generations, the older file counts for nothing.

**Cost.** None.

**Independent reading.** Only read. Nothing was found.
