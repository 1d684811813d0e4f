# A large return, or reading its reports, stops the peer for many seconds

- Class: hang
- State: mended
- Found by: the audits of 0d7b917
- Cases: `reports_stop_the_peer`, `return_to_many_documents_stops_the_peer`
- Test: `the_reports_of_many_documents_read_their_bundle_once` in `crates/protocol/src/reports/receipts.rs`, and `looking_for_text_that_has_gone_does_not_take_a_step_for_each_character` in `crates/text/tests/text/cases.rs`

**How it showed.** With 150,000 lines in 2,000 logs, a keystroke took 32 s to be saved. With 21 MB of reported text that was later trimmed, each listing of the reports took 11 s.

**Cause.** Receipts were decoded once for each document. A listing looked up every reported character that had gone. And each packet of re-issued changes had the peer go through all that was still stranded.

**Fix.** A bundle of receipts is read once, and its names kept until the next review. A listing skips to the next character that is there. Recovery rests 25 ms between looks for every 10,000 stranded changes.

**Cost.** Some 70 bytes of memory a receipt while reports are made. Withdrawing and claiming still take one turn each: with 739,000 dead edits on each of ten peers, the longest took 5 s of a crowded machine.

**Independent reading.** Recovery's rest had no test, and now has `a_large_return_rests_between_looks_and_wakes_by_itself`. That fails without the rest, and the receipts' test fails if the names are not kept.
