# A revoked key can fork a ship that has not heard, or write there as another

- Class: security
- State: partly mended
- Found by: the audits of 0d7b917
- Cases: `revoked_operator_captures_a_ship`, `revoked_key_writes_as_another`
- Test: `a_captured_crew_comes_back_with_its_edits_once_and_without_the_thiefs`, `neither_side_gives_way_if_each_has_revoked_the_other`, and the second case, which `rigs/cases/open.txt` expects to fail

**How it showed.** A revoked operator ran `restore-council` with the ordinary program, and the ship took that ledger. With a changed program, a revoked key wrote in the founder's stream.

**Cause.** To that ship the key is still a member. A restoration needs nobody's consent, and changes are not signed.

**Fix.** Peers that meet across a fork show each other their signed revocations of operators. A ship that finds its restoration's maker among them moves its data to `captured-1/`, and fetches the fleet's as if it had lost its disk.
It then makes its own edits anew, as `bring-home` does. It keeps its key, and nobody gives an order. [The design](../leaving-a-thief.md) has the conditions.

**Cost.** The ship fetches every document again, and has no text until they come. Its renames are not made again, nor are deletes whose markers the thief's council has cleaned up. `status` says so.

**What no fix can reach.**

*The ship cannot refuse the restoration.* Take the same story with no revocation, and the three voters lost for good. The ship sees the same bytes in both, and there it must follow the operator. Asking for a second
operator would leave a fleet that has one with no way back.

*Nor can it choose between operators that have expelled each other.* If the thief retires or revokes the operator who revoked it, the ship holds two good signatures. Swap the two people, and it holds the same two:
an honest operator has restored the council and retired a lost laptop, whose finder then revokes that operator. Any rule that frees the ship in the first story gives the fleet to the finder in the second. So a person chooses, and uses `bring-home`.

*Nobody can tell the forged text afterwards.* The ship had it from a member, as it has all that is relayed. The founder does not know the stream, but nor does it know its own after an old or lost disk, whose edits must be kept.
So changes would need signatures: 64 bytes and 50 µs on each peer for each keystroke. And those would not outlast a base or a net change, which merge many authors' edits, and in which a liar can put any text.
