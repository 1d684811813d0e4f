# Changed checks: `import`, `export` and the API

| Commit | What changed | Verdict |
|---|---|---|
| ceb6794 | Two cases expect an empty edit's ids to have length 1, not 0. | As strict: each still holds the peer to one exact length, that of the manual. The manual changed, not the program. |
| 42f18fe | `an_import_changes_only_what_its_user_changed` expects the second wording right below the first. | As strict. It is still the whole text, and the old one had a colleague's line between the two. |
| 42f18fe | `a_word_is_never_changed_on_a_line_that_only_looks_like_its_own` expects line 3 to be named, and tank 2 before tank 3. | As strict. Line 3 is the clashing wording itself, and the old order had moved a line. |
| 42f18fe | `lines_that_are_in_already_are_not_doubled` was replaced. | **Weaker**, and it hid new doubling. Both its claims are known issues with tests: see [import-dropped-an-entry](../bugs/import-dropped-an-entry.md). |
| 42f18fe | The new property test skips a row that is dropped with a look-alike added near it, and lets a changed row beside a new twin be typed anew. | Both are limits that the manual states. But each of its rows has a name of its own, which hid [import-mistook-rows-of-readings](../bugs/import-mistook-rows-of-readings.md). |

The reader's own changes: the known issue of a file with no base became a test that it is refused, and the network rig's `pile_up` imports the same
files with `--force`, since its peer may not be `confirmed` yet.
A second reader found both as strict. The refusal test has the same old disk and file, and asserts the whole text after a catch-up and another import, where the old
one counted a phrase. `--force` changes neither the files nor any limit of `pile_up`, which only makes load.

Later `lines_that_came_from_another_copy_of_the_file_are_not_doubled` was given up, which is **weaker**: its rule dropped an entry that two people wrote.
Its three claims against doubling are now `known_issue_lines_that_came_from_another_copy_of_the_file_are_doubled`. Its other two, and the known issue of
the dropped entry, are in `an_entry_that_two_people_wrote_is_kept_twice_and_named_if_one_wrote_more`.

Two known issues demanded one reading of a file that has two: that a change follows a renumbered "Step 3:", and that a note stays with "Tank 3". The same files with other words demand the
opposite, so no merge could pass both. Their successors have the same texts. `a_step_with_a_label_that_could_be_its_twin_is_kept_in_both_wordings_and_named` asserts the whole result and the
line that is named, and `a_note_among_readings_that_have_all_shifted_by_a_row_is_named` that the rows are whole and the note is named.

An independent reader's verdicts on these and the later changes:

| Commit | What changed | Verdict |
|---|---|---|
| be38cb2 | The two known issues above became tests that both wordings stay and the line is named. | They ask less than the old ones wished for, but as much as is promised where lines cannot be told apart. Each pins every line of the text, and the one that is named. |
| be38cb2 | The new `a_change_to_a_row_that_has_moved_to_another_label_follows_it_or_is_named`. | Any warning excused any result. It now also demands that the new word or note is there, and that a line at or before it is named. |
| be38cb2 | The known issue of a swap across an unchanged row became a test, and that of one entry got a longer name. | As strict: the bodies are the same. |
| 768d170 | The known issue of the undone delete became a test. | Stricter: the same assertion, the refusal, and the export after a catch-up. |
| 7d10936 | The known issue of taken-back typing became a test, and `takeovers.test.ts` judges deletes. | Stricter: the exact list, and one excuse less. |
| 30acd6a | A round of parity has 3,072 pages. | A peer now seldom takes several rounds, so a unit test crashes such a flush. |
