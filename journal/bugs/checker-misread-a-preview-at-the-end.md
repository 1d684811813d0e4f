# The checker said that a ship held an insert without its anchor

- Class: promise
- State: mended
- Found by: a run of `week-away` at d614c6e3
- Cases: none
- Test: `a_ship_that_ends_on_a_preview_is_late_and_its_text_is_right` in `rigs/lab/tests/simulated/scenarios.rs`

**How it showed.** `week-away` ended while the ship was still fetching its markers. `scenarios/markers-on-their-way.toml` gives the same message in under a second: ten minutes away, on a link of 8 kbit/s.

**Cause.** The check was wrong. The ship showed a preview, and had journalled the later changes, which are anchored in that. A preview does not count as held, so what the ship held had a gap.
An audit in mid-run goes by what a document shows. The last look went by what the peer holds.

**Fix.** The last look also notes which edits a preview shows, and its text is held against the replica of those. Before, that text was not checked at all.
Such a run still fails, because the ship does not yet hold all that was saved. The whole of `week-away` was not run again.
