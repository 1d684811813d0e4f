# An operator whose roster was old revoked the wrong laptop, and was told of success

- Class: security
- State: mended
- Found by: the audits of 0d7b917
- Cases: `revocation_by_an_old_roster`
- Test: `an_operator_with_an_old_roster_is_not_told_that_the_wrong_laptop_is_revoked` in `crates/daemon/tests/processes/fleet.rs`

**How it showed.** `bo` was replaced while an operator's laptop was shut. There, `revoke bo` revoked the retired key, and the new `bo`
stayed a member.

**Cause.** Names were looked up before the peer had heard from the council.

**Fix.** The peer first has the council decide an empty removal, which brings its roster up to date, and looks again. If the words now mean
other peers, it refuses and lists the keys.

**Cost.** Removing, retiring or revoking by name or by site takes two decisions, and so about twice as long. By key it takes one.

**Independent reading.** By reading only, also for a wait that ends between the two decisions. Found nothing.
