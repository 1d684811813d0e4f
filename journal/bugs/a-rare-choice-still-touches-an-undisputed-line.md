# After several edits of lines in one place, a rare choice still touches a line that nobody disputes

- Class: lost
- State: partly mended
- Found by: the seeds of `conflicts/whole_lines.rs`
- Cases: none
- Test: `no_choice_touches_a_line_that_nobody_disputes`, `known_issue_a_gap_that_an_old_correction_left_passes_for_a_delete`

Of 5,000 fresh histories, 7 offer such a choice, where 41 of 400 did before [the check asked who changed what](a-choice-took-a-line-that-nobody-disputed.md). Each has three to five edits within five lines. The history keeps what the choice takes.

| Seeds | The choice | Likely cause, from reading |
|---|---|---|
| 50931, 51891 | Undoes the rival's correction. | An old correction left a gap in the ids beside this side's seal, and passes for its delete. |
| 50525 | Brings back a deleted line. | One author has two sides, of which one is a dispute's. |
| 50217, 50496, 61575, 62060 | Leaves a blank line, or part of a second copy. | The passage ends within a line. |

Three rounds of narrower rules each mended the seeds at hand, and fresh ones found others. No seal says what its author deleted, so what both have deleted leaves no trace. A cure needs seals that do.
For the same reason a line that is added just where a like one was deleted counts as its wording, as does one beside a like line that the rival has moved there (seed 12015).
