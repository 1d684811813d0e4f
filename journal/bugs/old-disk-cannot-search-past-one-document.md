# An old disk cannot search while nobody can send it the rest of one document

- Class: promise
- State: mended
- Found by: an independent tester of the last fixes for imports, lists and addresses
- Cases: none
- Test: `an_old_disk_searches_the_others_and_names_the_document_that_nobody_can_send_the_rest_of` in `crates/daemon/tests/processes/losses.rs`

**How it showed.** As [for the list](list-waited-for-a-document-that-nobody-could-send.md), but the backup had an older text of the damaged document. `ls` and `cat` of the others worked. Every `search` was refused until a sound copy came in reach.

**Cause.** A search reads each document that is listed, and fails if one read must wait. A peer that knows that it is behind waits for that one with no limit.

**Fix.** Once the list may be given, a search passes over such a document and names it. The page and the command ask for that with `unread=true`. A script that does not is refused as before, so it never takes a part for the whole.
A parent that can send none of what it owes now names those documents, so the others can be read without first being asked for, which worked for only 32 at a time.

**Cost.** A change to the wire. If over 32 documents are stuck, they are only counted, and a search names most of the sound ones as unread too.

**Independent reading.** On real peers with 45 sound documents, and 2 or 40 that were stuck, with one old disk or two. While in contact, each search found every document's new text or named it as unread, and no export wrote an old text.
With 40 stuck, searches found 14 and 31 of the 45 by turns, and the export left out most. All were found once a sound copy came. The page was not tried.
