# The checker read an old disk while that was still holding back its answers

- Class: promise
- State: mended
- Found by: the fuzzer, in seed 689342123
- Cases: none
- Test: `copies_hold_back_their_lists_with_their_reads_and_are_judged_once_they_answer` in `rigs/lab/tests/simulated/old_disks.rs`

**How it showed.** While a member was away, a peer with an old disk that had returned 25 s before seemed to list a document, and answered its read with `joining`.

**Cause.** A fault of the checker. An old disk that is not confirmed [holds back reads for up to four minutes](../../docs/api.md#documents), and this one answered within ten seconds more. It holds back its list too:
the checker's look goes round that. A fleet at rest is as a rule confirmed, but the checker excuses that while a member is away and the voters' disks have had harm. It then looked at once.

**Fix.** It waits until all answer, for four minutes at most. [What that changes](../changed-checks/retries.md). The seed passes.

**Cost.** None.
