# A give-up or a write-off dropped text that a peer held and did not show, with no report

- Class: lost
- State: mended
- Found by: the audits of 0d7b917
- Cases: `give_up_drops_a_carried_log`
- Test: `edits_that_a_shipmate_only_carries_are_reported_when_their_document_is_given_up` in `rigs/lab/tests/simulated/giving_up.rs`

**How it showed.** A retired laptop's shipmate brought its entries home, where the log was damaged and given up. The entries were then in no text and no report.
A write-off did the same to a ship whose base was damaged (`text_that_a_damaged_ship_cannot_show_is_reported_when_it_is_written_off` in `lost_cut.rs`).

**Cause.** Both reported only from the copies that could be shown. That left out an old copy with only others' edits, a journal on a damaged base,
changes hidden behind a preview, and loose changes that had no place.

**Fix.** `Documents::all_copies` gives every one of those, and both report from that.

**Cost.** A give-up may leave several reports for one document.

**Independent reading.** The change was read, and no fault was found in it. Nothing further was tried.
