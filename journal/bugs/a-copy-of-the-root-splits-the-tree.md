# A running copy of the tree's root stayed unknown to the council

- Class: wrong
- State: open
- Found by: the fuzzer, seed 578
- Cases: none
- Test: `the_first_seeds_pass`

**How it showed.** A leader gave up its seat, and a copy of its folder started two seconds later. In ten idle minutes the two voters chose no leader, and the roster never named the copy.
Once the original was paused, the copy took its place by an epoch and acknowledged for it. So markers could go that the original had not seen. `status` did say that a copy runs.

**Cause.** By the trace, which does not show the copy itself: the ledger still named the old leader, so both copies took themselves for the tree's root. One voter hung beneath each, and neither part had a quorum.

**Tried.** No fix. The check was [widened, and then put back](../changed-checks/a-copy-that-comes-late.md).
