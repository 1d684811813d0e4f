# The checker forbade a true `unchecked`

- Class: promise
- State: mended
- Found by: the fuzzer, in seed 2850702275 at 753dc47e
- Cases: none
- Test: none. A script would have to put one claim off for three checkpoints, while its peer acknowledges them all.

**How it showed.** An insert was reported as `unchecked`, "though cleanup waited for it to look at the markers".

**Cause.** A ship typed after a character that the shore had deleted. Later, on a newer basis and after a restart, it deleted that character too. At its return the insert was dead and the delete was not.
So the delete came home first, and its marker was purged while the insert still waited for a claim. By the author's look, nothing said whether another peer had deleted the character too.
[That is `unchecked`](../../docs/protocol.md#reports), and the judge that demands equality demanded it. The older check at the end of a run knew only of markers that go while the author is away.

**Fix.** That check knows this case: [how narrowly](../changed-checks/receipts.md).

**Not done.** The peer could say `moved` here, if it wrote down what the markers say of each stranded edit before every acknowledgement. That would load and judge each stranded document at each checkpoint, for one seed in thousands.
