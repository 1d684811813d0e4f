# The fuzzer's operator restored the council on a copy that was away, and forked the fleet

- Class: promise
- State: mended
- Found by: the fuzzer
- Cases: none
- Test: `the_operator_brings_a_copy_back_before_restoring_the_council_on_it` in `rigs/lab/src/fuzz/storm/disks.rs`

**How it showed.** Fuzz seeds 400346631 and 400433830: "peers have read different members for epoch 2". In the first, peer 3 was kept away, and
had been put back from a copy of the days when it was the only voter. It decided nothing, as it should, until the fuzzer ran `restore-council` there beside the live council.

**Cause.** The fault is the fuzzer's. `status` and the [manual](../../docs/operating.md#a-lost-council) say to let such a copy meet the others first.
A copy that reaches nobody cannot tell a live council from a lost one.

**Fix.** If the peer that is away asks to be restored, the fuzzer's operator brings it back first, and restores only if it still asks. No check is changed, and no other absence ends sooner.

**Cost.** None.
