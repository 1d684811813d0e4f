# Giving up a damaged list of attachments lost a retired author's files

- Class: lost
- State: partly mended
- Found by: an independent test of the operator's tools
- Cases: `giving_up_a_table_loses_a_retired_authors_files`
- Test: `attachments_keep_their_paths_and_states_when_their_damaged_list_is_given_up`. For what is left, `known_issue_a_given_up_list_that_no_log_had_recorded_loses_a_retired_authors_path`

**How it showed.** After `give-up`, a retired author's file was listed nowhere, a deleted file was live again, and a renamed one had its first path.

**Cause.** Only the author kept a line beside the bytes, and that was the first one.

**Fix.** Every peer keeps each entry's last line in [`attachment-log`](../attachments-in-the-operators-tools.md). A line that went with a table that was given up is written again as it was, five minutes later.

**What is left.** A table that was damaged everywhere before any peer had read it with this version has no such record. `doctor --salvage` writes those bytes out under their hashes.
If the author is still a member it lists them again, [even without the folder](an-author-without-the-folder-never-listed-its-file-again.md). If it is gone too, no disk has the paths. To list the bytes under their hashes would be a guess: a thief's file that was left out looks the same.
`known_issue_a_given_up_list_that_no_log_had_recorded_loses_a_retired_authors_path` shows it, by deleting the log.
