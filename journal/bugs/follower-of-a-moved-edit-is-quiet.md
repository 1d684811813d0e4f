# A member's edit follows a moved one, and is not reported

- Class: promise
- State: mended
- Found by: the check from outside, seeds 668896234 at 180cf18d and 729711999 at baa77075
- Cases: none
- Test: `so_is_it_of_what_it_typed_on_from_there` in `rigs/lab/tests/simulated/crews.rs`

**How it showed.** As `one-order`. A member whose shipmate had been revoked typed two edits in a row, after text that the shore had just deleted. Both were issued again, and passed a character that the shore had typed meanwhile.
The first was reported as `moved`, and the second not at all. It stands right behind the first. Nothing was lost, and no peer showed its first character on two sides of any steady one: the circle runs through deleted text.
The second seed has the same shape, after the whole council had been restored from copies.

**Cause.** This is inferred, since the record has no receipts. The deleted text was probably too new for any checkpoint that the ship held, so the footing lay further left, and still stands.
The second edit is then `exact` by [the rule](../../docs/protocol.md#reports), and a member's `exact` is quiet. The judge reads no quiet reports, and takes such an edit never to have been issued again.

**Fix.** An edit that was typed on from one that is `moved` is quiet no longer, nor are those typed on from it. Its outcome is still `exact`, since it has kept its anchor and its footing.
The test scripts the inferred cause. The two seeds were not run again, since real peers give them other histories.

**Not chosen.** An edit could be `moved` whenever its anchor is, which is the tracing of followers that [receipts ended](../reports-from-receipts.md). Or the judge could read `?all=true`, which would hold fewer characters to one order.
