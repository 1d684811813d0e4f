# Changed checks: the merge of `import`

| What changed | Why it is as strict |
|---|---|
| The known issues of the split section and of the two rules are ordinary tests. | The inputs are the same. Two now demand the exact text, where a warning would have done. |
| The two known issues of late edits moved from `diff.rs` to `placing.rs`, and the one of a late word is an ordinary test. | The inputs and claims are the same. They run on the text engine, and no longer on a model of it. |
| `new_words_in_a_row_bring_their_own_spaces` looks at the hunk of its first text, and not at the patch. | It is the same range and text, which now goes as several patches. That a late delete spares the spaces is tested on the engine. |
| `known_issue_an_entry_that_is_all_that_two_people_added_on_one_laptop_counts_once` is replaced. | It told the merge that the entry might be a copy's, which `import` now says only of a file that it has had. Its story is a test on a real peer, and passes. What is left is `known_issue_an_entry_that_two_people_added_in_the_middle_counts_once`. |
| `only_an_entry_at_the_end_counts_twice_for_being_anothers` has the top in its name. | It has one more claim, and all its old ones. |

## Verdicts

By a tester who did not write the change, in the order of the table.

1. **As strict.** The inputs are the same, and each new claim implies the old. But both tests of rules pass by a warning, with the wrong text still there.
2. **As strict.** The engine is a better witness than the model. Every word in them has two characters or more, and [with one the claim is false](../bugs/late-edit-leaves-text-that-was-typed-anew.md).
3. **Not as strict.** The old claim was that the phrase goes as one patch. That kept it whole beside another import's, and in order in a report. Both are now broken, and no test says so. The spaces do survive a late delete, on real peers too.
4. **Not as strict.** The test on a real peer is sound, but has only the entry that was typed. Two people who make equal files on one laptop still lose one entry, as the README says, and no `known_issue_` test shows that any more.
5. **Stricter.**

The new test of sections takes any text if there is a warning, and lets over half of its draws have one. So it cannot see [a plain list that no longer merges](../bugs/import-takes-a-rule-for-its-twin.md).
