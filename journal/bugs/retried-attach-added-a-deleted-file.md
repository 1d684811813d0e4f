# A retried `attach` brings a deleted file back, or is refused though it was saved

- Class: wrong
- State: mended
- Found by: an independent test of attachments and parcels, and a record of clients' requests
- Cases: `retried_attach_undoes_a_delete`, `attach_retry_brings_a_deleted_file_back`, `saved_attach_is_called_protected`
- Test: `a_retried_attach_changes_nothing_and_a_bad_request_adds_nothing`

**How it shows.** The retry lists the file again, or gets `protected`. With a bad `id` it gets 400, and the file is added all the same.

**Cause.** Only the link's append looked at the id, after the checks and the addition.

**Fix.** The id is checked and recalled first. If it was saved and this peer knows those bytes, the answer is that file, wherever it is now. Other bytes under a used id are still added, so that none is dropped in silence.
