# `bring-back` moves or deletes a folder's attachments, and leaves its documents

- Class: wrong
- State: open
- Found by: an independent test of the operator's tools
- Cases: none
- Test: `known_issue_a_revoked_peers_rename_of_a_folder_comes_back_only_for_its_attachments`

**How it showed.** At sea, bo runs `mv ice archive` or `rm -r ice`, and is revoked. After `revoked-edits bring-back bo` the manual was still in `ice/`, and its picture in `archive/` or in the trash, where the next emptying took it.

**Cause.** The tables of attachments came back line by line, while the renames and deletions of documents are only reported.

**Tried, and undone** (8690d13b). It left out the lines that would trash a listed file, or move it with its folder, if its top folder has documents. That mended both cases.
But additions and edits of text still came back, so the halves disagreed, as a second independent test showed. A picture that was deleted and attached anew came back beside the new one, and the manual's link was rewritten to the old.
A renamed folder of pictures stayed, while the corrected link came back and led nowhere. Those are commoner, and change text.

**Other cures.** To bring back only additions would drop a single file's rename, whose new link does come back. A folder's deletion leaves no line of its own, so it cannot be told from the deletion of each file.
The whole cure is to bring back the renames and deletions of documents, which no holder keeps for that today. Meanwhile `driftline mv` or `trash restore` mends it.
