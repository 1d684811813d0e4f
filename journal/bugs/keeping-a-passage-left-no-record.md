# Keep was overruled in silence, and a kept conflict came back

- Class: wrong
- State: mended
- Found by: an independent test of conflicts, and one of the page
- Cases: `different_sides_raise_no_conflict`, `keep_is_overruled_in_silence`, `settled_conflict_comes_back`
- Test: `a_conflict_that_is_kept_does_not_come_back` in `rigs/lab/tests/simulated/conflicts/crossings.rs`

**How it showed.** One person kept a passage while another, apart, chose a side: no conflict followed. And a conflict that was kept in full contact returned with no edit.

**Cause.** Keep only removed seals. So nothing could be broken by the other choice, and nothing told an author that its wording had been heard.

**Fix.** Every settlement seals the whole wording, and names the edits that it had seen. Those object no more.

**Cost.** One seal for each Keep.
