# The policy removes a member that is catching up, again and again

- Class: hang
- State: mended
- Found by: the audits of 0d7b917
- Cases: `policy_outruns_a_catch_up`, `ship_that_the_policy_removes_never_catches_up`
- Test: `the_policy_does_not_remove_a_ship_that_is_catching_up_either_way` in `rigs/lab/tests/simulated/transfers.rs`

**How it showed.** A ship in contact was removed 20 times, and never got a document of 113 kB. Another was removed between all its contacts. It never got a manual, so its own line never got ashore.

**Cause.** Silence meant not acknowledging, and nothing can be acknowledged halfway. After a removal, cleanup passed the base that was on its way. Both ends then dropped it, and even had it arrived, the next would have been whole again.

**Fix.** A warned member tells the leader while it is catching up, and [its silence counts from there](../../docs/council.md#silence). A ship that does stay away too long is still removed, but loses no progress:
[its base goes on](transfers-begin-again.md), the sender keeps the ids in it, and a delta then names what has been purged since. A paste on its way ashore goes on after it is issued again.
`a_ship_that_is_removed_between_all_its_contacts_gets_a_long_document_and_hands_in_its_edit` shows that.
The first form recorded each answer by itself. Under a policy of 80 s, that filled a link of 2 kbit/s with ledger updates for good. Now one entry has them all, and is rare.

**Cost.** Cleanup waits for as long as a member keeps catching up, also on a link that is too thin for it ever to finish, unless an operator removes it. A slow whole base has its sender load the document once more.
The formats of the disk and the wire have changed.

**Independent reading.** Read, and tried on real peers and in the simulator. A member was still removed [while its own edits crossed](policy-outruns-a-hand-in.md).
By reading only: a leader that restarts forgets the answers of the last hour, and a member whose parent is catching up from another branch gives none. The simulator did not get into that second state.
