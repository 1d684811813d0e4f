# A member that forged reverts could stop the council, and so its own revocation

- Class: security
- State: mended
- Found by: a reading of [another fix](reflected-packet-passed-for-a-revert.md)
- Cases: none
- Test: `a_member_with_no_seat_that_forges_reverts_costs_no_text_and_can_be_revoked` in `crates/protocol/src/peer/tests/reverts.rs`

**How it showed.** The test's member acknowledges what was never sent, on each new link. Its neighbours took themselves for reverted 3,015 times in five minutes.
Each time a voter had to be confirmed anew, so the member was not revoked in the three minutes that the test allows. We had expected only doubled text.

**Fix.** Every such word is still believed. But a sound neighbour says it once for each revert, so one that says it again within a day is shunned by that peer: for a minute, and then twice as long each time, up to 64 minutes.
The same test then has 6 reverts, and the revocation is decided.

**Not chosen.** To ignore a second word would lose text if it is true. Shunning costs only time: a machine that is reverted twice to ever later snapshots is without that neighbour for a minute.

**What stays within [trust](../../docs/trust.md).** A forged word can still double the edits that no cut has, and did so in the test. Text is not signed, so the member can make all that a first life would have left,
and no peer can tell that from a true revert. It could also type those lines again in their author's name. A voter that does this can stall the council, as any voter that lies can.
