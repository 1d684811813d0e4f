# An old disk cannot search while nobody can send it the rest of one document

- Class: promise
- State: open
- Found by: an independent tester of the last fixes for imports, lists and addresses
- Cases: none
- Test: `known_issue_an_old_disk_cannot_search_while_nobody_can_send_the_rest_of_one_document` in `crates/daemon/tests/processes/losses.rs`

**How it showed.** As [for the list](list-waited-for-a-document-that-nobody-could-send.md), but the backup had an older text of the damaged document. `ls` and `cat` of the others worked. Every `search` was refused until a sound copy came in reach.

**Cause.** A search reads each document that is listed, and fails if one read must wait. A peer that knows that it is behind waits for that one with no limit.

**Tried.** No fix. To pass over the document would turn a refusal into an answer that lacks its matches, and neither the answer nor the status has a way to name it.
