# A search answered 404 if any document was renamed meanwhile

- Class: wrong
- State: mended
- Found by: an independent test of the clients
- Cases: none
- Test: `a_search_finds_every_document_while_they_are_renamed` in `crates/daemon/tests/processes/search.rs`

**Cause.** It listed names, and read them in later turns.

**Fix.** It lists identities too, and reads by those. One that has been emptied from the trash or dropped since is passed over. Each is named as it was when the search began.

**Cost.** One more string for each document during a search.
