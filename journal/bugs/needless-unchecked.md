# An edit is `unchecked` though cleanup had waited for its author

- Class: promise
- State: mended
- Found by: the fuzzer, in seed 689358956 at 70f61a0e
- Test: the fuzzer's judge in `rigs/lab/src/fleet/outcomes.rs`, which fails any needless outcome

**How it showed.** A member reported an edit as `unchecked`, though the markers had been kept for it to look at.

**Cause.** Not traced. c78e7bf7 undoes 73b31799, which may have been the cause, or may only have given the seed another history. No fix has been tried.

**The cure.** It was never traced to the end, but the code that made it has gone. An outcome now [comes from the receipt](../reports-from-receipts.md), and the judge demands equality.
