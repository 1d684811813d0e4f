# `bring-back` moved or deleted a folder's attachments, and left its documents

- Class: wrong
- State: mended
- Found by: an independent test of the operator's tools
- Cases: none
- Test: `a_folders_attachments_stay_with_its_documents_when_revoked_edits_are_brought_back`

**How it showed.** At sea, bo runs `mv ice archive` or `rm -r ice`, and is revoked. After `revoked-edits bring-back bo` the manual was still in `ice/`, and its picture in `archive/` or in the trash, where the next emptying took it.

**Cause.** The tables of attachments came back line by line, while the renames and deletions of documents are only reported.

**Fix.** `repair/staying.rs` leaves out the lines that would trash a listed file, or move it with its folder, if its top folder has documents. Additions, replacements and the rename of a single file come back as before.

**Options.** Bringing back only additions would have dropped the single rename, whose new link does come back. A folder's deletion leaves no line of its own, so it cannot be told from the deletion of each file. A rule in the catalog would have changed the meaning of lines that are already stored.

**Cost.** The deletion of a single file beside documents is no longer brought back. The core now knows three kinds of line in these tables, and reads all the tables once for a bring-back.

A file that was added under the new name is [another bug](bring-back-lists-a-new-file-under-the-folders-new-name.md).
