# An older copy does not reach a damaged leader through a peer that is damaged too

- Class: hang
- State: open
- Cases: none
- Test: `known_issue_an_older_copy_does_not_pass_through_a_peer_that_is_damaged_too` in `rigs/lab/tests/simulated/mending.rs`

**How it showed.** An independent reader damaged one edit on both holders of the cut: the only voter, and a ship's gateway. The gateway's shipmate had an older, sound copy.
The document stayed damaged on both, and cleanup waited. `status` names the damage, and nothing more is lost.

**Cause.** A remnant goes to neighbours only, and a damaged peer does not pass it on. So the leader never counts as starved.

**Fix.** None yet. A damaged peer could offer the remnant that it holds.

**Cost.** None.

**Tried.** Only a way round: once the gateway had been stopped, removed and started again, every peer was mended.
