# When two rename one folder while apart, a file can end under the name that its documents have not taken

- Class: wrong
- State: mended
- Found by: the manual, which admitted it
- Cases: none
- Test: `files_end_with_the_documents_of_a_folder_that_two_have_renamed`

**How it shows.** Each adds a file and renames `m`. The documents take one name, and one of the files stays under the other, so its link is dead.

**Cause.** That file had crossed no rename of its new path.

**Fix.** Until both renames are stable, the leader notes a rename from the name that has no documents to the one that has. The files follow it as any others do.

**What is left.** If both names have documents, the files stay where each rename put them.
