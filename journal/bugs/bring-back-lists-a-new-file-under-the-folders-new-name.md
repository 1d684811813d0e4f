# If a revoked laptop renamed a folder, `bring-back` can list its new files under the new name, apart from the documents

- Class: wrong
- State: open
- Found by: reading, while [the same was mended for older files](bring-back-parted-attachments-from-their-documents.md)
- Cases: none
- Test: `known_issue_a_file_that_a_revoked_peer_added_to_a_renamed_folder_comes_back_under_the_new_name`

**How it shows.** At sea, bo runs `mv ice archive`, attaches a picture to the manual, and is revoked. After `bring-back` the manual is in `ice/` with the link, and the picture is in `archive/`. Nothing is lost, and `driftline mv` mends it. By reading, the same holds for a file that bo added before a rename within one top folder.

**Cause.** The file has no line under the old name, and the rename of the documents is only reported.

**Cures that were weighed, and not built.** Listing the file under the old name would part it from the documents that bo created under the new one. Writing the reverse rename would also move the files that others have in `archive/`. The whole cure is to bring back the renames of documents, which no holder keeps for that today.
