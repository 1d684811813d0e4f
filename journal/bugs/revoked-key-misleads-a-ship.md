# A revoked key can fork a ship that has not heard, or write there as another

- Class: security
- State: open
- Found by: the audits of 0d7b917
- Cases: `revoked_operator_captures_a_ship`, `revoked_key_writes_as_another`
- Test: the cases, which `rigs/cases/open.txt` expects to fail

**How it showed.** A revoked operator ran `restore-council` with the ordinary program, and the ship took that ledger. With a changed program, a revoked key wrote in the founder's stream.

**Cause.** To that ship the key is still a member. A restoration needs nobody's consent, and changes are not signed.

**Tried.** Signed epochs change neither, and nothing else was built, for these reasons.

*The ship cannot refuse the restoration.* Take the same story with no revocation, and the three voters lost for good. The ship sees the same bytes in both, and there it must follow the operator. Asking for a second
operator would leave a fleet that has one with no way back. What remains is to undo the fork afterwards, but the ship's documents have by then held the thief's checkpoints, and dropped markers by them.
That is a merge of two histories, which Driftline has for no fork. The ship keeps its edits, and says that it has forked.

*Nobody can tell the forged text afterwards.* The ship had it from a member, as it has all that is relayed. The founder does not know the stream, but nor does it know its own after an old or lost disk, whose edits must be kept.
So changes would need signatures: 64 bytes and 50 µs on each peer for each keystroke. And those would not outlast a base or a net change, which merge many authors' edits, and in which a liar can put any text.

**What remains.** [Signed states](../signing-the-ledger.md) do not help, since an operator signs alone. To bring the ship back: send it the revocation's warrant with the notice of the fork; have it check that this revokes the maker of its last restoration;
then have it set its data aside, read the true ledger as an emptied peer does, and make its own edits anew with `abandoned`. If the thief has revoked the other operator too, only a person can choose. None of this is built.
