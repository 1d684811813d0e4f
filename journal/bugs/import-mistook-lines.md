# `import` mistook one line for another, and rewrote more than its user had changed

- Class: wrong
- State: mended
- Found by: the audits of 0d7b917
- Cases: `import_of_a_long_table_strands_a_late_edit`, `import_changes_the_wrong_step`, `import_moves_a_colleagues_line`, `import_doubles_a_log_of_carriage_returns`, `import_makes_a_third_time`, `import_puts_a_log_out_of_order`, `late_edit_lands_on_a_look_alike`
- Test: `no_new_line_is_lost_and_none_is_made_up_however_often_a_file_is_imported` in `crates/daemon/src/files/merge/tests.rs`

**How it showed.** "Close valve A" became "Close valve C", 13:30 and 12:45 made 13:45, a colleague's line went to the end of the manual, a log with
CRs was doubled, and late corrections landed in other rows.

**Cause.** Lines were paired by their number, or not at all. One clash made a conflict of all the changed lines around it. The edit was then found by
a second diff, across lines, which gave up above 1 MiB. Only LF ended a line.

**Fix.** `lines.rs` pairs lines by evidence, and leaves without a partner any whose evidence points two ways. The merge settles each line of the base
by itself, apart from its line end, and makes the patches from what it knows, with no second guess. Two changes to a line merge only if its partners
are sure, and only in different space-separated words. What remains cannot be known from a file: a line that is dropped, with a look-alike added in
its place, is the same text as a change.

The property test fails at its first seed if the merge and the diff of 0d7b917 are put behind it.

**Cost.** Two changes to different cells of one row of comma-separated values now give both rows, named. So do two changes to a line that one side
renumbered.

**Independent reading.** 15,000 merges of tables and of this project's Markdown were held against what each side meant, `git merge-file` and the old
merge. None that git got right came out wrong. [Tables of readings](import-mistook-rows-of-readings.md) and [steps that repeat](import-changed-a-steps-twin.md) failed. A blank line
was lost where one side's CR met the other's LF: mended, with `a_blank_line_outlasts_a_change_to_carriage_returns`.

**Now.** [Import by lines](../import-by-lines.md) pairs no two lines that differ.
