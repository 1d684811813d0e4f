# A restore from the trash took the wrong attachment, a document's name, or the author's credit

- Class: wrong
- State: mended
- Found by: independent tests of the clients and the page
- Cases: `undoing_a_delete_brings_back_another_picture`, `restored_attachment_takes_a_documents_name`
- Test: `a_restore_takes_the_last_deleted_keeps_its_author_and_takes_nobodys_name`

**How it showed.** Of two files deleted from one path within a second, the older came back in half of the tries. A file came back under a live document's name, and every export then failed.
A restored file was shown as added by whoever restored it.

**Cause.** The trash was ordered by whole seconds and then by a hash. The name was checked only if the request gave one. A line had one stamp.

**Fix.** Within a second, the order of the lines decides. A file comes back beside a document of its name, and a document beside a file. A line that has been in the trash has the first stamp in a further field.
