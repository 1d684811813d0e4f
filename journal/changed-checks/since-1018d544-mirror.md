# Checks that changed when `mirror` began to count loads

| Check | Change | Reason |
|---|---|---|
| The judge of the random days | All excuses for a second writer are gone. **New excuses:** a line that a save has typed or brought back may go into a side of a conflict, also on a day with one writer. It may go into a report if some program has read it, or a load could not be seen. | That is [the new promise](../counting-loads.md). |
| The same, on days with rotations, which are new | A new document may equal a rotated file. A line that reached an archive first may come to the log too. An emptied file may be refused for good if it was rotated with changes that had been refused. | The archive is a true copy, and the refusal is named and loses nothing. |
| `few_saves_of_a_careful_person_make_a_conflict` | Its two habits keep their seeds, and their limits of 5% and 15%. Five habits are new, with limits of 0%, 5% or 15%. | |
| `versions/tests.rs` | Each story states its loads. One editor's change of two values is plain, and the conflict is tested with two loads. Four known issues are plain tests. "Wind 10 kn" is expected as a side, where its known issue expected it in the text. | Without a second load there is no second editor. |
| `known_issue_a_save_that_was_never_imported_misleads_no_later_one` | Its seeds are among the days that must go well, with five more. | They do. |
| `lines_that_come_again_from_a_backup_of_the_folder_…` | The backup's line must stand once. With a new time it is a conflict, as before. | The bug is mended. |
| `known_issue_an_entry_from_two_copies_of_one_file_stands_once` | Removed. | It asked the merge to drop an equal entry, which `an_entry_that_both_added_stands_twice` forbids. The row above tests the bug. |
| `an_entry_that_another_laptop_or_a_copy_of_the_file_has_too_stands_twice` | The copy is written again before its import, and the test's name says so. | With its own time kept, it is one save, and to double it was the bug. |
| The judge, after a rename | A common line such as `---` that was typed and not yet imported may come to two documents. | Other lines had that excuse already: the editor saves under the old name too. |

| Check | Later change | Why |
|---|---|---|
| `a_stray_read_between_two_editors_saves_hides_no_conflict` | Demands that "Leak" stays in the text, as well as the conflict | It demanded that the line go, which [lost lines](../bugs/a-reload-let-a-second-editor-take-a-line.md). |
