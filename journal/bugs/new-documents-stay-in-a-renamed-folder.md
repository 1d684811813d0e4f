# A ship's new documents stay under a folder's old name, with no notice

- Class: promise
- State: open
- Found by: an independent trial of the page
- Cases: `a_ships_new_document_stays_in_a_renamed_folder`
- Test: the case `a_ships_new_document_stays_in_a_renamed_folder`, which is expected to fail

**How it shows.** The folder is renamed ashore while the ship creates documents in it. Afterwards both folders exist.

**Cause,** by reading. A folder's rename moves only the documents that its author has.
