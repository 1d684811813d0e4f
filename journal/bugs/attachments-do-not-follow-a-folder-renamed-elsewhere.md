# Attachments that are added or replaced at sea do not follow a folder that is renamed meanwhile

- Class: wrong
- State: mended
- Found by: an independent test of attachments
- Cases: none
- Test: `files_that_cross_a_folders_rename_follow_it_and_later_ones_stay`, `a_replacement_follows_the_rename_of_its_file`, `a_fleets_first_file_follows_into_a_protected_folder_while_its_author_is_away`, `files_follow_the_renames_that_they_have_crossed`

**How it shows.** A ship replaces `m/a.pdf` and attaches `m/b.pdf`, while the office renames `m` to `manual`. The manual then shows the old `a.pdf` and a dead link, and the new files are listed in `m`. Nothing is lost.

**Cause.** A document has an identity that its edits follow. An attachment's line had only a path, and nothing recorded that a folder was renamed.

**Fix.** Every rename leaves a line, each entry says which of those its author knew, and a replacement inherits its file's identity. [Any peer has an entry follow](../attachments-that-cross-a-rename.md).

At first only the author did. A file then stayed if that was away or might not write in the new folder, if the old folder still had a document, if the renaming peer held no table, or if only the one file was renamed.
