# Text vanished, and deleted text came back, while another's edit was withdrawn

- Class: wrong
- State: mended
- Found by: the check from outside
- Cases: none
- Test: `a_shipmates_edits_stay_in_sight_while_they_are_withdrawn` in `rigs/lab/tests/simulated/withdrawals.rs`

**How it showed.** In the stories `removed_again`, `revocation` and `lost_cut`, a peer stopped showing a shipmate's edits until they had been issued again.

**Cause.** A peer showed the old copy only if some of the stranded changes were its own.

**Fix.** It shows the old copy whenever one of them will be issued again. A laptop that is retired or revoked still lets others' go, since it would wait for ever.

**Cost.** Such a peer sees others' newer edits to that document late, and what it types there is stranded and reported, until a claim is granted.

**Independent reading.** A scripted fleet showed that the cost breaks promises of a member in good standing while the council is away:
[an open bug](bystander-waits-for-a-claim.md). It ends without the dead edit's author. The fix stays, as the lesser evil.
