# Attachments that are added or replaced at sea do not follow a folder that is renamed meanwhile

- Class: wrong
- State: partly mended
- Found by: an independent test of attachments
- Cases: none
- Test: `files_that_cross_a_folders_rename_follow_it_and_later_ones_stay`, `a_replacement_that_crosses_a_rename_is_reported`

**How it shows.** A ship replaces `m/a.pdf` and attaches `m/b.pdf`, while the office renames `m` to `manual`. The manual then shows the old `a.pdf` and a dead link, and the new files are listed in `m`. Nothing is lost. `status` now names the file that is out of date, and says nothing of the dead link.

**Cause.** A document has an identity that its edits follow. An attachment's line had only a path, and nothing recorded that a folder was renamed.

**Fix.** A rename leaves a numbered line in the old folder's table, and each entry says which was the latest that its author knew. The author moves an entry that has crossed one. If any peer could, a late one might undo what somebody has since done to the file.

**What is left.** A new file stays if the old folder still has a document, which may be the one that links to it, or if the renaming peer held no table. Any file stays if its author may not write in the new folder. A replacement that crosses the rename of that one file is only reported.
