# A second, stale give-up emptied the mended document

- Class: lost
- State: mended
- Found by: a tester of the operator's tools
- Cases: none
- Test: `a_give_up_that_was_asked_before_another_was_read_spares_the_new_text` in `crates/protocol/src/ledger/tests.rs`

**How it showed.** The shore gave a damaged document up, and wrote on for a week. A ship's operator who had not heard asked for the same just before the link came up.
The new text was then only in `losses`, on every peer. Two operators who asked at once left the document empty too.

**Cause.** The motion did not say which life of the document it meant.

**Fix.** It says how far its peer had read when it found the damage. The council refuses it if that document has been given up since.

**Cost.** The motion's format changes.

**Independent reading.** Both stories held on real peers. By reading, the damage and the index are taken in one look, and a repeated motion keeps its index. Nothing was found.
