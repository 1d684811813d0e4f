# A folder's rename that is retried across a restart moves attachments again

- Class: wrong
- State: partly mended
- Found by: an independent test of attachments
- Cases: none
- Test: `attachments_keep_step_with_what_is_done_to_documents`

**How it shows.** `logs` is renamed to `logs/2026`, the peer restarts, and the client sends the same request and id again. Documents move once, and attachments move on to `logs/2026/2026`. Any such retry also takes the files that were put in the old folder since. Nothing is lost.

**Cause.** The attachments' part of the request is remembered only in memory. At first it was not remembered at all.
