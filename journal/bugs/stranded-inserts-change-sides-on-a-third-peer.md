# Two inserts changed sides on a third peer, with only a notice

- Class: wrong
- State: open
- Found by: the check from outside, seed 923911682, at 799f2bb8
- Test: `known_issue_no_author_is_told_that_two_inserts_have_changed_sides_on_a_third_peer` in `rigs/lab/tests/simulated/crews.rs`

**How it showed.** As `T3/no-one-order`. Nobody was removed. The only voter had been put back from a copy, and later three members each had over 60 edits stranded, through a partition.
Two of them typed at the start of one document, neither having seen the other's text. The third showed those in one order for seven real seconds, and then in the order that all others had. It gave a true notice.
Neither edit was reported, and nothing was lost.

**Cause.** The turn came as its last stranded edits went home, so its old copy had probably merged them the other way. That is the exception which T3 admits, for [two concurrent inserts](../notices-of-a-new-order.md).
The judge does not excuse it in a random run either, so `make promises` can fail on it.
