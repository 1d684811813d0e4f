# `bring-home` moves or deletes the attachments of a document that stays

- Class: wrong
- State: open
- Found by: an independent test of the operator's tools
- Cases: none
- Test: `known_issue_a_document_that_stays_in_a_folder_loses_its_attachments_when_the_other_side_comes_home`

**How it showed.** The abandoned side ran `rm -r ice`, and this side had edited the manual. The manual stayed, and its picture went to the trash. If that side had renamed the folder, and this side the manual within it, the picture went to the new folder alone.

**Cause.** Each file was judged by its own lines only.

**Tried, and undone** (11b5066b). The command noted the documents that stay though that side had deleted or moved them, and spared the files of their folders. That mended both cases.
But it also spared a version that the other side had replaced, as a second independent test showed. The two became rivals, and a manual that nobody had edited was rewritten to show the old one.

**Left to try.** The same, but never for a replaced version, or a path that the other side lists again.
