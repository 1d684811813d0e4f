# An upload that was refused is listed minutes later, and can take a good file's path

- Class: wrong
- State: mended
- Found by: an independent test of attachments and parcels, and one of the operator's tools
- Cases: `refused_upload_takes_the_path_later`, `refused_upload_appears_later`
- Test: `an_upload_that_is_refused_at_its_end_leaves_nothing`

**How it shows.** A folder is protected during an upload, which gets 403. Five minutes after it is opened again, every peer lists the file.

**Cause.** The note of an addition is written before its entry. A refusal left it, and it passed for an entry that the fleet had lost.

**Fix.** Before a refusal is answered, the note is removed and synced, and so are bytes that the upload brought. After `disk-failed`, `disk-full` or `stopping` from the table's write the entry may be saved, so the note stays.
