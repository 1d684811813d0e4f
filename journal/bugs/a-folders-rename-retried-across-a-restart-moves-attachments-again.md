# A folder's rename that is retried across a restart moves attachments again

- Class: wrong
- State: partly mended
- Found by: an independent test of attachments
- Cases: none
- Test: `attachments_keep_step_with_what_is_done_to_documents`, `a_folders_rename_that_is_retried_after_a_restart_moves_nothing`

**How it shows.** `logs` is renamed to `logs/2026`, the peer restarts, and the client sends the same request and id again. Documents move once, and attachments move on to `logs/2026/2026`. Any such retry also takes the files that were put in the old folder since. Nothing is lost.

**Cause.** The attachments' part of the request was remembered only in memory. At first it was not remembered at all.

**Fix.** A receipt is now a line of the folder's table, saved in the same commit as the moves. A file beside the store would be missing after a crash between the two, which is just when a client retries.

**What is left.** A peer that holds no table writes no receipt, so that a fleet without attachments pays nothing. If its very first attachment is put in the old folder, a retry after a restart takes that along.
