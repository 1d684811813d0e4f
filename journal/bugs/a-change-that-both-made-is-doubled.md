# A change that both sides made stands twice

- Class: promise
- State: open
- Found by: an independent test of conflicts
- Cases: `k27_the_same_change_is_doubled`
- Test: `known_issue_a_change_that_both_made_is_doubled` in `rigs/lab/tests/simulated/conflicts/crossings.rs`

**How it showed.** Both make "45" read "50", and it reads "5050", under a conflict.

**Cause.** Merging keeps every character, and only a settlement or a restore leaves the record by which a copy may go.

**Fix.** None was tried. Equal additions can be two entries, so no copy of those may go. Equal replacements of the same characters could, if seals named what they deleted.
