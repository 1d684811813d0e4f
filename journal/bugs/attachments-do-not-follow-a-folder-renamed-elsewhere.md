# Attachments that are added or replaced at sea do not follow a folder that is renamed meanwhile

- Class: wrong
- State: partly mended
- Found by: an independent test of attachments
- Cases: none
- Test: `a_replacement_that_crosses_a_rename_is_reported`

**How it shows.** A ship replaces `m/a.pdf` and attaches `m/b.pdf`, while the office renames `m` to `manual`. The manual then shows the old `a.pdf` and a dead link, and the new files are listed in `m`. Nothing is lost. `status` now names the file that is out of date, and says nothing of the dead link.

**Cause.** A document has an identity that its edits follow. An attachment's line has only a path, and nothing records that a folder was renamed.
