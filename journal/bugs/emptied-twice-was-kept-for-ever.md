# A document that two operators emptied was kept for ever, out of sight

- Class: promise
- State: mended
- Found by: an independent test of the documents
- Test: `a_document_that_two_operators_empty_apart_loses_its_text_whoever_had_more_of_it` in `rigs/lab/tests/simulated/emptying.rs`

**How it showed.** Two operators who were apart each emptied it, and one had added a line first. It was in no list, and its identity still read all its text.

**Cause.** The list took any line's hash as proof that the text was thrown away, and the leader only the first line's.

**Fix.** Both ask `was_thrown_away`.
