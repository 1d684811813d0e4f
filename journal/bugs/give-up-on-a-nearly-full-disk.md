# A give-up on a nearly full disk emptied the document, and could not put its text back

- Class: promise
- State: mended
- Found by: an independent tester of the operator's tools
- Cases: none
- Test: `a_document_is_not_given_up_on_a_disk_that_has_no_room_to_put_its_text_back` in `crates/daemon/tests/processes/losses.rs`

**How it showed.** The council agreed, and the edit that begins the document anew was refused. The text was left in `driftline losses`.

**Cause.** Such a peer refuses edits, but took any motion.

**Fix.** It refuses a give-up as it would the edit. If the disk fills in between, the command still says where the text is.

**Cost.** Space must be freed first.

**Independent reading.** On a real peer with 700 kB free, `give-up` and `import --replace` were both refused, and nothing was given up later by itself. With room again, the import put the whole text back. Nothing was found.
