# A stale buffer wiped a new document of the same name

- Class: lost
- State: mended
- Found by: following the manual on real peers
- Cases: none
- Test: `a_stale_buffer_deletes_nothing_of_a_new_document_that_has_taken_its_name` in `crates/daemon/tests/processes/editors.rs`

**How it showed.** A colleague renamed `log.md` and began a new one. Under `mirror`, a save from an editor that still had the old one deleted all of the new text, with no note. Only the history had it.

**Cause.** The file's base moved away with the file. The new document's file had no earlier base, so none of its lines counted as unseen by the editor.

**Fix.** When `mirror` moves or removes a file, it keeps the hashes of its lines under that path. The next document there counts as an update of them. If none has come, such a save makes a new document, with a warning that names the old one.
We do not send the save to the renamed document, since a new file that was begun from a copy of it looks the same.
