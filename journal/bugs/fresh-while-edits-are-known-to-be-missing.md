# A text was called fresh while edits were known to be missing

- Class: wrong
- State: mended
- Found by: the audits of 0d7b917
- Cases: `fresh_while_edits_are_on_their_way`, `fresh_while_the_feed_waits_for_the_ledger`, `fresh_while_a_preview_hides_edits`
- Test: `a_document_is_not_fresh_while_a_paste_is_on_its_way` in `rigs/lab/tests/simulated/priority.rs`

**How it showed.** On a thin link, `fresh` stayed true for three minutes without a saved edit.

**Cause.** `fresh` went only by what one neighbour said that it owed. A change in transit is no debt. A feed that waited for the ledger said nothing
of its debts. And nobody asked whether a preview hid changes.

**Fix.** `fresh` is false while any neighbour warns of a backlog, or says that it is sending documents, which may include this one. A warning now also
follows ten seconds in transit, and says whether an open document is held up, so that those stay fresh beside an import. A feed tells its debts while it waits
(`an_open_document_stays_fresh_beside_a_paste_until_its_edits_wait_for_the_ledger`). A preview that hides changes is not fresh
(`a_preview_that_hides_an_edit_is_not_fresh`), and the fuzzer no longer excuses that.

**Cost.** A byte more in a warning, and a new wire format. A child does not say which documents it is sending, so its parent calls none fresh meanwhile.
Peers further off are not told which documents those are, and go on calling theirs fresh: `status` shows the wait.

**Independent reading.** It missed [a watch that is not open](watched-but-not-open-called-fresh.md). By reading, every warning ends, though the end of a
relayed one can wait for the next poll.
