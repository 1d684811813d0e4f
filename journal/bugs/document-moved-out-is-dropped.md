# A move out and back erases a camp's history, and ends its `append`

- Class: lost
- State: mended
- Found by: an independent test of folders and metered links, on real peers
- Cases: none
- Test: `a_document_that_was_moved_in_stays_in_use_when_it_is_moved_out_until_a_folder_is_dropped` in `rigs/lab/tests/simulated/camps.rs`

**How it showed.** A document that had come into a camp's folder by a move was moved out, and back two minutes later. The camp's `append` ended, and text that had been deleted was in no version there.

**Cause.** Such a document was held only by its name, so it was dropped ten seconds after the move, with its history.

**Fix.** The peer remembers, on disk, each document that has been in a chosen folder. It stays held, and usable by its identity, until the user drops a folder.

**Cost.** Its edits go on crossing the link, as those of a document that was made in the folder always did. Dropping any folder lets go of all such documents.
