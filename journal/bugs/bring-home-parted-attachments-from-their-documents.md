# `bring-home` moved or deleted the attachments of a document that stayed

- Class: wrong
- State: mended
- Found by: an independent test of the operator's tools
- Cases: none
- Test: `a_document_that_stays_in_a_folder_keeps_its_attachments_when_the_other_side_comes_home`

**How it showed.** The abandoned side ran `rm -r ice`, and this side had edited the manual. The manual stayed, and its picture went to the trash. If that side had renamed the folder, and this side the manual within it, the picture went to the new folder alone.

**Cause.** Each file was judged by its own lines only.

**Fix.** The command notes the documents that stay though that side had deleted or moved them. The files stay too, in the widest folder around such a document that that side has cleared of documents, or else in a deleted one's own. After a rename they follow as any file does that has crossed one, and so are listed under both names.

**Cost.** A file that was deleted by itself stays if a deleted document beside it does. The command prints that.
