# An edit changed sides with a passage that its author had seen, and neither was reported as moved

- Class: promise
- State: open
- Found by: the fuzzer's voyages, in seed 782801175
- Test: none

**How it showed.** As `ORDER`. Peer 5 had typed a passage at the start of a document, which died. Peer 7 merged it into its old copy, to the left of text that the shore had typed in the same gap, and then made an ordinary edit within the shore's text.
Peer 5 issued the passage again at the gap's right end. Peer 7 gave notice of a new order. Nothing was lost.

**Cause.** Peer 7's edit was never stranded, so it has no report. Peer 5 gave no notice, so it seems never to have shown the other order, and its passage had no anchor to lose.
This is close to the limit on [two concurrent inserts](../notices-of-a-new-order.md), but here one of the authors had seen both. A merge and a re-issue would have to choose the same end of a gap.
