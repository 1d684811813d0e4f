# A report that damage had made `unchecked` was hidden from its user

- Class: promise
- State: mended
- Found by: the fuzzer, in seed 689343365
- Cases: none
- Test: `a_member_that_typed_beside_stranded_text_is_told_if_damage_leaves_that_unchecked` in `rigs/lab/tests/simulated/crews.rs`

**How it showed.** A member deleted some of a returning ship's stranded text, and its receipts were then damaged. The edit came home as `unchecked`, and no client was told.

**Cause.** The report was to be [quiet](bystander-waits-for-a-claim.md), and only an outcome that is written ends that. This one was written as `exact`. It becomes `unchecked` when it is read, since it has no receipt.

**Fix.** A start that finds a hole in the receipts, the reports or the changes that await a look, or a lost commit, ends the quiet for every report. The seed passes.

**Cost.** After such damage, a member sees the `exact` reports of all its edits that have ever waited with another's.

**Independent reading.** The seed fails at 14b8a757 and passes at 2eaeb763. Reading found no fault. It was not tried on real peers.
