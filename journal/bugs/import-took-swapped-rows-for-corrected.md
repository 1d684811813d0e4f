# `import` put a colleague's change on the wrong row, if two rows had swapped their times

- Class: wrong
- State: mended
- Found by: an independent reader
- Cases: none
- Test: `rows_that_were_swapped_or_shifted_take_no_word_of_anothers` in `crates/daemon/src/files/merge/tests.rs`

**How it showed.** An independent reader swapped the tanks of "10:00 tank 1 open" and "11:00 tank 2 open", while a colleague shut tank 1. The merge gave
"10:00 tank 2 shut", with no warning. Until [rows were known by their times](import-doubles-a-row-that-both-changed.md), both wordings had been kept and named.

**Cause.** A row that has kept its time and its place was taken for the same, whatever had become of its figures.

**Fix.** Not if it has swapped all that follows its time with another changed row. That at first held only among neighbours. Now rows that have passed their wordings
round, however many and however far apart, are [contested](import-changed-a-steps-twin.md): a colleague's change to one is kept beside it, and named.

**Cost.** A few more passes over the changed lines. Two corrections that happen to give each row the other's wording count as a swap.

**Tried.** An edit that arrives after the import stays with the time. A swap is the very text of two corrections, so that cannot be mended.

**Told.** While any member is out of contact, `import` names such rows, since an edit that arrives later may go to the wrong one. `a_row_to_which_two_histories_give_different_places_is_named`
has files with two histories each, and demands both warnings.

**Independent reading.** Values that toggle nearly always look swapped. In 20,000 such tables with times, a row that both sides had changed stood twice in 3,778, where it had in 912.
Each was named, and no other result was wrong.

**Tested from outside, at e0891bb8.** The claim holds: a swap is the text of two corrections. On real peers the swapped rows were named while a member was away.

**Now.** [Import by lines](../import-by-lines.md) pairs no two rows that differ. The colleague's rows and the file's both stand, as a conflict.
