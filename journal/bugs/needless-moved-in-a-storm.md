# An edit that kept its place is `moved`, in one fuzz seed

- Class: wrong
- State: mended
- Found by: the fuzzer, in seed 3861097469 at d922c34d
- Test: the fuzzer's judge in `rigs/lab/src/fleet/outcomes.rs`, which fails any needless outcome

**How it showed.** A report said `moved` of one character that stood where it was typed. No text was lost.

**Cause.** Not traced, and no fix has been tried. It may be [one](moved-after-the-move.md) of the [known](moved-with-an-anchor-from-its-first-issue.md) causes.
The seed passes at 14b8a757 and fails from 2eaeb763 on. The fixes in between may only have given it another history.

**The cure.** It was never traced to the end, but the code that made it has gone. An outcome now [comes from the receipt](../reports-from-receipts.md), and the judge demands equality.
