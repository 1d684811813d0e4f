# A return loaded all the markers of a document

- Class: promise
- State: mended
- Found by: a reading of the manual against the promises, and real runs with ten million markers
- Cases: none
- Test: `a_removed_ship_comes_home_without_loading_all_the_markers` in `rigs/lab/tests/simulated/segments.rs`, and `dead_edits_are_placed_by_the_markers_that_they_need_and_no_others_are_loaded` in `rigs/lab/tests/simulated/old_copies.rs`

**How it showed.** A removed laptop brought 100 keys home to a document with ten million markers. One save on it waited 43 s, and it took 560 MiB.

**Cause.** Issuing the edits again, and each of the two looks for their reports, joined all the document's segments on the peer's one thread.

**Fix.** Each works on [a copy with only the markers that it asks after](../thin-old-copies.md).

The laptop now takes 58 MiB, and its slowest save 2.9 s on a very busy machine. A neighbour's segments are also decoded in a job.

**Cost.** The receipts of the edits are read twice. A write-off, a revert and the repair of damage still load every marker.
