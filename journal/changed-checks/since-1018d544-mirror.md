# Checks that changed when `mirror` began to count loads

| Check | Change | Reason |
|---|---|---|
| `few_saves_of_a_careful_person_make_a_conflict` | **Looser** for a writer who reopens the file: 15% and 20% may be conflicts, where 5% and 15% might. The old limits now bound texts that differ from their save. Four habits are new, with limits set after measuring. | A closed editor cannot be told from an open one: [the decision](../counting-loads.md). |
| The judge of the random days | All excuses for a second writer are gone. A line typed in the folder may go into a side, also a partial one, or into a report if a load was unseen. | That is the new promise. |
| `versions/tests.rs` | Each story states its loads. Three expect a line as a side, where they expected it in the text. Four known issues are plain tests. | Likewise. |
| `known_issue_a_save_that_was_never_imported_misleads_no_later_one` | Its seeds are among the days that must go well. | They do, with the new draws. |
| `lines_that_come_again_from_a_backup_of_the_folder_…` | The backup's line must stand once. With a new time it is a conflict, as before. | The bug is mended. |
