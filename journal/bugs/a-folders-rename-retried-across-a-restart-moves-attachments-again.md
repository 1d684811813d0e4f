# A folder's rename that is retried across a restart moves attachments again

- Class: wrong
- State: mended
- Found by: an independent test of attachments
- Cases: none
- Test: `attachments_keep_step_with_what_is_done_to_documents`, `a_folders_rename_that_is_retried_after_a_restart_moves_nothing`, `a_retried_rename_takes_neither_a_fleets_first_attachment_nor_a_folders_first_document`

**How it shows.** `logs` is renamed to `logs/2026`, the peer restarts, and the client sends the same request and id again. Documents move once, and attachments move on to `logs/2026/2026`. Any such retry also takes the files that were put in the old folder since. Nothing is lost.

**Cause.** The documents and the attachments were two requests, each with its own memory of retries. The second was kept in memory, and later in a table only if the fleet already had one.

**Fix.** They are one request, `FileWithTables`, and one commit. Its receipt is always a line of the folder's table, and if either half knows a retry, neither changes anything. The list in memory is gone.
That also ends two faults that nobody had met: a kill between the halves left the attachments behind, and a retry for a folder that had only attachments took the documents that were begun there since.

**Cost.** A fleet without attachments gets a table for each top-level folder in which a folder is renamed, with a line or two for each rename.
