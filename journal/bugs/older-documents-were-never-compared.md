# Two peers could differ unseen in a document that had come to rest before they met

- Class: wrong
- State: mended
- Found by: a reading of the code
- Cases: none
- Test: `a_difference_is_found_though_other_documents_have_come_to_rest_since` in `crates/protocol/src/peer/tests/reverts.rs`

**How it showed.** After a revert that nothing proved, one peer had another text under the same ids. If the peers restarted before they had compared it, and four other documents were edited, it stayed so.

**Cause.** A new neighbour was told the digests of only the last four documents to rest, to keep a start cheap.

**Fix.** It is told the rest too: 16 after ten minutes, and 16 more each hour. Each start begins at a random document.

**Cost.** About 400 bytes an hour on a link, until each document has been told once.
