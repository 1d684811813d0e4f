# In one storm, neither a peer nor its clone said that it had one

- Class: promise
- State: mended
- Found by: the fuzzer, in seed 36300503, at 99ab5b2d
- Test: `a_copy_of_the_only_peer_that_is_not_metered_is_noticed` in `rigs/lab/tests/simulated/administration.rs`

**How it showed.** `peer-2 has a clone, and neither says so`. It was the only failure in 600 fresh seeds.

**Cause.** The copy was of the root, and every other peer was metered. A peer with an address leaves it to metered ones to call, and those were content with the original. So the copy spoke to nobody, and its user's edits would have stayed there.

**Fix.** A minority that has found no other site calls one metered member at its 1st, 2nd, 4th try and so on, which is about fifteen calls in the first day. A majority, or a tree that spans sites, still calls none.
