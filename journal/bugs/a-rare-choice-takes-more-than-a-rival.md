# In about one crossing in 1,000, a choice took more than a rival wording

- Class: lost
- State: mended
- Found by: `fuzz --crossings`
- Cases: none
- Test: `several_changes_by_both_leave_true_sides_and_no_undone_delete` and `a_correction_of_the_disputed_word_outlasts_every_choice`

| Seed | What a choice did | Cause | Fix |
|---|---|---|---|
| 771202392 | Deleted a line that the rival had added and then corrected. | A line was old unless a seal of the conflict had added its break. | It is old only if the chosen side has that break too, by id. |
| 1583471600 | Deleted a later word whose author had a side. | No seal said that its author had seen the conflict. | It says so, and no choice deletes what it added. |
| 771201281 | Brought back a word that was deleted later. | Nothing said who had deleted it. | A letter that a mark names never comes back. Nor does one by the side's own author, unless a rival's ids show that it had seen it. |
| 1583471664 | Nothing: it was withheld. | [An edit that was issued again split the rival's word](a-returning-edit-split-a-word.md). | See there. |
| None, since the oracle allowed it | Deleted a later correction of the disputed word. | That counted as one more rival. | No choice is offered after it. |

See [choosing a side](../choosing-a-side.md#the-editors-own-word).
