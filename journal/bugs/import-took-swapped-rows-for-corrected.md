# `import` put a colleague's change on the wrong row, if two rows had swapped their times

- Class: wrong
- State: partly mended
- Cases: none
- Test: `two_changes_to_a_row_do_not_merge_if_it_has_swapped_times_with_another` in `crates/daemon/src/cli/files/merge/tests.rs`

**How it showed.** An independent reader swapped the tanks of "10:00 tank 1 open" and "11:00 tank 2 open", while a colleague shut tank 1. The merge gave
"10:00 tank 2 shut", with no warning. Until [rows were known by their times](import-doubles-a-row-that-both-changed.md), both wordings had been kept and named.

**Cause.** A row that has kept its time and its place was taken for the same, whatever had become of its figures.

**Fix.** Not if it has swapped all that follows its time with another changed row.

**Cost.** One more pass over the changed lines.

**Tried.** With an unchanged line between them, each row is alone in its stretch, and passes for corrected, as it did before. That is the very text of two corrections:
see `known_issue_rows_that_swap_times_across_an_unchanged_one_pass_for_corrected`.
