# After a theft, the advice could leave the fleet to the thief

- Class: security
- State: mended
- Found by: an independent attack on the signed epochs
- Cases: `thief_keeps_writing`, `thief_seats_an_absent_ship`, `thiefs_guest_invites_another`
- Test: `no_advice_leaves_the_fleet_to_a_thief` in `crates/daemon/src/http/waits.rs`

**How it showed.** An operator restored the council off the network to shake off a thief, and the others forked. `status` advised keeping the larger side, which was the thief's, and `restore-council` advised retiring the thief.
When a thief seated an absent ship, `status` advised waiting for the ship. And an operator who revoked a stolen operator and its guests, as operating.md said, was revoked by a guest of theirs.

**Cause.** The advice was written for accidents, and "After a theft" for the simplest thief.

**Fix.** Those three sentences name the exception, since a peer cannot tell a theft from an accident. "After a theft" covers guests at any depth, other voters than the thief, a thief that keeps writing, and a stolen only operator.
What such a thief can do is unchanged, and is among the known issues. The last case only shows that the new steps work: the program is the same there.

**Cost.** Longer advice.

**Independent reading.** On real peers, `status` and `restore-council` gave the new advice for a lost council. The steps after a theft were not tried.
