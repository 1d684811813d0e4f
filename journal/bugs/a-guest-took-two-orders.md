# A removed peer took its crew's stale order over its host's

- Class: wrong
- State: partly mended
- Found by: the fuzzer, in voyage 78 at 998841e8
- Cases: none
- Test: `crews_that_come_and_go_keep_what_they_typed_and_deleted` in `rigs/lab/tests/simulated/voyages.rs`, for as long as that voyage keeps its history. It has no script.

**How it showed.** As `APART`, with no council in reach. A removed laptop showed two concurrent stranded passages in another order than all its neighbours, for 112 s, until the next edit. It gave a notice, and nothing was lost.

**Cause.** A removed peer can have two links that lead to a root: to its host, and to its crew. It took the order of both, so the copy that came last prevailed.
Here that was the crew's, over 12 kbit/s. The host had no reason to send again. The crew's root later took the host's order too, but its link was [pausing after the seals](seals-held-up-an-old-copy.md).
Both links have prevailed since before 2a08459d.

**Fix.** While its host answers, and has sent its old copy of a document, a peer keeps its order against its crew's. It still takes the crew's changes.
To ask only whether it has a host would keep a crew apart beneath one that is gone, or that sends no copy.

**Cost.** A set of document numbers on an upward link.

**What is left**, by reading. If the crew's root reaches no host, or the host leaves before the root has its order, two orders can stay: until the next stranded edit once the host is gone, and otherwise until the council is back. One root for both trees would end that.
The fix has had no independent reading, and has not run on real peers.
