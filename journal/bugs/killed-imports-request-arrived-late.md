# A killed import's request arrived after the next import, and doubled its lines

- Class: wrong
- State: mended
- Found by: a reading of the code
- Cases: none
- Test: `a_killed_imports_request_that_arrives_after_the_next_import_doubles_nothing` in `crates/daemon/tests/processes/habits.rs`

**How it showed.** Only with a relay that holds the request back, while the file is changed and imported again.

**Cause.** To ask whether an edit was saved does not use up its id.

**Fix.** The next import sends an empty edit under that id, and the answer says which of the two was first. That costs one request after a kill. An edit that inserts at most one character cannot be told from an empty one, so it is left alone, and may still take effect late.
