# Changed checks: the merge of `import`

None has a second reader's verdict yet.

| What changed | Why it is as strict |
|---|---|
| The known issues of the split section and of the two rules are ordinary tests. | The inputs are the same. Two now demand the exact text, where a warning would have done. |
| The two known issues of late edits moved from `diff.rs` to `placing.rs`, and the one of a late word is an ordinary test. | The inputs and claims are the same. They run on the text engine, and no longer on a model of it. |
| `new_words_in_a_row_bring_their_own_spaces` looks at the hunk of its first text, and not at the patch. | It is the same range and text, which now goes as several patches. That a late delete spares the spaces is tested on the engine. |
| `known_issue_an_entry_that_is_all_that_two_people_added_on_one_laptop_counts_once` is replaced. | It told the merge that the entry might be a copy's, which `import` now says only of a file that it has had. Its story is a test on a real peer, and passes. What is left is `known_issue_an_entry_that_two_people_added_in_the_middle_counts_once`. |
| `only_an_entry_at_the_end_counts_twice_for_being_anothers` has the top in its name. | It has one more claim, and all its old ones. |
