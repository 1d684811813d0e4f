# One old sector of the log threw away saved edits that its copy had

- Class: lost
- State: mended
- Found by: the audits of 0d7b917
- Cases: `old_first_sector_of_the_log`
- Test: `of_a_log_and_a_copy_that_are_a_flush_apart_the_newer_wins` in `crates/protocol/src/store/tests/damage.rs`

**How it showed.** The log's first sector read as it had one flush earlier. Twenty unsent documents were gone, with no report. An old copy
gave the opposite: a report of a loss that had not happened.

**Cause.** A start took the generation from the log's first frame, and never looked at the copy's.

**Fix.** If the two begin with different generations, the older file counts for nothing.

**Cost.** None.

**Independent reading.** Only read. Nothing was found.
