# A withdrawal read every document's journal

- Class: hang
- State: mended
- Found by: a review of the work that no turn bounds
- Cases: none
- Test: `a_withdrawal_reads_only_the_journals_that_may_have_a_dead_change` in `rigs/lab/tests/simulated/old_copies.rs`

**How it showed.** Only in the code. Whenever any change died, one turn decoded all the journals of the peer.

**Fix.** The last id of each stream in a journal is in memory. A journal is read only if one of those streams has a doomed id up to there.

**Cost.** None.
