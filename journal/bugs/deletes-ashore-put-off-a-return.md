# A crew's edits wait while the shore keeps deleting the text beside them

- Class: promise
- State: mended
- Found by: an independent tester of the fixes for crews, on real peers
- Cases: none
- Test: `a_crews_return_does_not_wait_while_the_shore_deletes_what_it_has_typed_beside` in `rigs/lab/tests/simulated/crews.rs`

**How it showed.** A removed ship had a note beside each of 300 lines, and its mate had typed on in each. As they returned, with 350 ms each way, the shore deleted one of those lines each second.
None of the notes came home until the last line was gone, after 465 s. With two deletes a second it took 276 s, against 17 s at 9b56c23, and 17 s if one laptop had typed it all. One delete in five seconds caused no delay.
Those were real peers at ten times the pace. In the simulator it was the same at 352 kbit/s as at 12.

**Cause.** [A move that the claim did not foresee](live-edit-is-passed-by-a-follower.md) needs another claim, if a second author's edit goes along. Each such delete between a claim and its issue is one, and a document is issued whole.
It ends when the deletes pause for a claim's round trip, or no such anchor is left. Nothing is lost. If nobody aboard has the document open, [the next claim can be minutes away](outdated-claim-waits-its-turn.md).

**Tried.** No fix was built. To undo that rule, or to limit its claims, would leave a change of order unreported, which is worse than the wait.

**The cure.** A claim [forecasts nothing](../reports-from-receipts.md), so no delete outdates it.
