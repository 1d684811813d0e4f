# A running copy of the tree's root stayed unknown to the council

- Class: wrong
- State: mended
- Found by: the fuzzer, seed 578
- Cases: none
- Test: `a_copy_of_the_root_does_not_keep_the_voters_apart` and `a_copy_of_the_root_that_had_a_voter_of_its_own_does_not_acknowledge_for_its_original` in `rigs/lab/tests/simulated/administration.rs`

**How it showed.** A leader gave up its seat, and a copy of its folder started two seconds later. In ten idle minutes the two voters chose no leader, and the roster never named the copy.
Once the original was paused, the copy took its place by an epoch and acknowledged for it. So markers could go that the original had not seen. `status` did say that a copy runs.

**Cause.** By the trace, which does not show the copy itself: the ledger still named the old leader, so both copies took themselves for the tree's root. One voter hung beneath each, and neither part had a quorum.

Trees were told apart by their root's rank, which the two share, so neither voter saw a reason to move. Seed 578 has long had another history. The first test sets the split up, and had no quorum after ten minutes.

**Fix.** A tree also names its root's folder, so one of the two beats the other and the voters meet. The process that is then left alone can open no link, since every path has its own id at the top.
So it tells its start to whoever offers such a path (`Control::Started`). That peer opens its link to the root again, and both processes come to know of each other as any twins do. Neither then acknowledges.
No seed is allowed to fail any longer. The second test passed before the fix too, since there the two take each other's links. It guards the second half of the fix.

**Cost.** One byte in each solicitation and offer, and three beneath a root that was moved or restored.

**What is left.** A copy that shares no neighbour with its original is [what a restored backup is](copy-acknowledged-for-its-original.md), and takes over by an epoch once the original is away.
Two clones of one virtual disk have the same storage id, and so still pass for one root.
