# A salvage had crossed lines of a trashed document in the wrong order

- Class: wrong
- State: mended
- Found by: an independent test of the operator's tools
- Cases: none
- Test: `a_salvage_has_crossed_lines_of_a_trashed_document_in_their_order` in `crates/daemon/tests/processes/habits.rs`

**How it showed.** Two lines that were added apart came out swapped, from a sound disk.

**Cause.** Such a document is read as a damaged one is, which drops each insert's clock, so the order of arrival decided.

**Fix.** Edits are applied as they are until one names something that is lost. That also holds for a damaged document's salvage and its give-up. Edits after the damage can still be swapped.
