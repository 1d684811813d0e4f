# Among ten million markers, a late edit stalled every peer that had its document open

- Class: promise
- State: partly mended
- Found by: a run of real peers at the limits
- Cases: none
- Tests: `a_bystander_finds_the_markers_for_late_keys_over_many_turns`

**How it showed.** A ship returned with 100 keys, and saves to other documents waited for up to 13 s on peers that only heard of them.

**Cause.** The keys named markers that only the segments had. Each peer read those in the turn in which the keys came.

**Fix.** Such changes wait on their link while the segments are read, [a step in each turn](../widening-in-steps.md). That entry has the figures, the cost and what is left.
