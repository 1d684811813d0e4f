# One late edit made a peer stand still, again and again

- Class: hang
- State: mended
- Found by: an independent check of the record against every promise
- Cases: `late_edit_stops_the_peer`, `return_into_a_thinned_table_stops_the_ship`
- Test: `a_late_edit_is_reviewed_in_bounded_pieces` in `rigs/lab/tests/simulated/conflicts/costs.rs`

**How it showed.** A peer had rewritten a text of 3 kB by thousands of small patches. When one late edit came, it answered nothing for 8 to 33 s at a time.

**Cause.** A review brought each kept wording up to date with each later one, run against run. A wording also took in the context of each neighbour, and so grew until it had the whole text.

**Fix.** A wording is joined only with those that share an id with it, and keeps 48 runs of context on each side. A review stops after 500,000 counted steps, and goes on a second later where it stopped.

**Cost.** After such a rewriting, the oldest wordings answer some seconds later.
