# A change that both sides made stands twice

- Class: wrong
- State: open
- Found by: an independent test of conflicts
- Cases: `k27_the_same_change_is_doubled`
- Test: `known_issue_a_change_that_both_made_is_doubled` in `rigs/lab/tests/simulated/conflicts/crossings.rs`

**How it showed.** Both make "45" read "50", and it reads "5050", under a conflict.

**Cause.** Merging keeps every character, and only a settlement or a restore leaves the record by which a copy may go.

**Why no fix is safe.** To leave one copy, a peer must delete the other by itself, and nothing proves that the two are one change.

- Two people each take a drum, and make "12 drums" read "11". One copy is a wrong count with no mark, where "1111" under a conflict has someone look.
- Two people each replace "(none yet)" by "1 seal sighted". One copy loses an entry.
- A third person may be deleting one copy by hand while its author deletes the other. Settlements guard against that with a record that lasts until every member has it. Every replacement would need one.

In the first two, the edits are just those of two people who correct one typing error. So both copies stay, and `fuzz --crossings` and the test above demand the mark. Either side's **Use this** leaves one.
