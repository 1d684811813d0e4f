# A save whose lines recur was taken for a stale one

- Class: wrong
- State: mended
- Found by: an independent test of the fixes to `mirror`
- Cases: none
- Test: `a_save_that_returns_to_an_earlier_value_goes_in` in `crates/daemon/tests/processes/habits.rs`, and `a_list_whose_lines_come_and_go_reads_as_it_was_saved`, `values_go_in_as_they_are_saved_and_one_that_may_be_unseen_is_a_side_of_a_conflict` and `an_entry_that_recurs_in_an_emptied_log_stays` in `crates/daemon/src/files/versions/tests.rs`

**How it showed.** A lone writer saved "pump: on", and then "pump: off" with "heater: on". The document and her file kept "pump: on". All of 15 status files and 15 sign-out lists that a script rewrote went so.
A line that was appended again to a log that a colleague had cleared was taken out again.

**Cause.** The save is nearest to an old version, since its lines recur. The bytes are those that a stale editor would save.

**Fix.** A save that only gives names other values goes in as it is, unless a colleague or a logger wrote one of those lines. A value that it may not have seen is the other side of a conflict, unless that value has come and gone before.
One old line that is added where nothing tells `echo >>` from a save goes in too, under a conflict. All 15 status files now read as they were saved.

A list whose lines come and go, as "Out / Anna" and then "Out / Boris", now reads as it was saved too, since `mirror` [counts loads](../counting-loads.md).
If a second editor could have saved that, the line that went is the other side of a conflict. After three such rewrites it gets only a report.

**Cost of counting loads.** After a stray read of the file, as by `grep`, a lone writer's deletion can look like a second editor's stale save. The line then stays, under a conflict: see [counting loads](../counting-loads.md).
