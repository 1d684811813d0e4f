# A document whose text had been emptied was said to be kept

- Class: wrong
- State: mended
- Found by: an independent reader of the cures
- Test: `a_rename_that_crosses_an_emptying_is_not_said_to_have_kept_the_text` in `crates/daemon/tests/processes/names.rs`

**How it showed.** On real peers, a removed ship renamed a document, and the shore deleted it and emptied the trash. It came back empty, and `collisions` said "It has been kept".

**Cause.** The wording did not tell an emptying from a deletion.

**Fix.** It says that the trash was emptied, and that the text may be gone.
