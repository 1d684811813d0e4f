# `give-up` began a document anew with a scrap, and not with what could be read

- Class: wrong
- State: mended
- Found by: a tester of the operator's tools
- Cases: none
- Test: `a_document_begins_anew_with_what_was_read_and_not_with_a_scrap_that_was_left_out` in `crates/daemon/tests/processes/losses.rs`

**How it showed.** The document was left with one line that the operator had never seen. The rest was only in `losses`.

**Cause.** Since [unshown text is reported too](unshown-text-went-unreported.md), a give-up can report several texts. The command took the last.

**Fix.** It takes the first that is newer than its request, and says if there are more.

**Cost.** None.

**Independent reading.** Read: the text that was seen is always reported first, even if empty, and numbers only grow. Nothing found.
