# Changed checks: what was undone of `import`'s merge

| What changed | Why it is as strict |
|---|---|
| `new_words_in_a_row_bring_their_own_spaces` looks at the patch again. | It is the claim of 88f13e35, which [verdict 3](import.md#verdicts) missed. |
| `known_issue_an_entry_that_is_all_that_two_people_added_on_one_laptop_counts_once` is back, on a real peer. | It is the story that verdict 4 missed. |
| The test of a late word between two corrected ones is a known issue again. Its other claims are in `a_late_edit_around_a_corrected_phrase_stays_there_and_a_late_delete_spares_its_space`, a word before the phrase only for a clock that is ahead. On real peers the late word now follows the phrase, and the warning is demanded as before. | It is weaker than at e0891bb8, since [that fix is undone](../bugs/late-edit-leaves-text-that-was-typed-anew.md). It claims all that 88f13e35 did. |
| `a_change_to_one_of_two_equal_neighbours_is_named_if_the_other_side_dropped_one` demands the changed line alone, where it demanded its twin too. | It still demands one exact text, and the warning at that line. The old text is among those that [the tester's merges](../bugs/import-doubled-a-job-in-a-plain-list.md) count as wrong. |
| The case `import_drops_an_entry_in_the_place_of_a_stub` is the tester's, but a warning no longer satisfies it. | It is stricter. |

## Verdicts

By a tester who did not write the change, in the order of the table.

1. **As strict.** It is the line of 88f13e35 again.
2. **Stricter** than at 88f13e35: the same claim, through the command, with the warning demanded too.
3. **As strict as at 88f13e35, and weaker than at e0891bb8,** as it says. On real peers the late word is now typed at the end of the line, which is an easier case. The word in the middle is left to the known issue.
4. **As strict.** It has one exact text and the same warning. That text is what one reading of the two changes gives, which the old one was not.
5. **Stricter.** It demands both entries.
