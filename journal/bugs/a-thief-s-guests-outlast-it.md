# Those whom a stolen key had invited outlasted its revocation, unmentioned

- Class: security
- State: partly mended
- Found by: an independent audit
- Cases: none
- Test: `a_revocation_names_a_thief_s_guests_and_can_take_them_too` in `crates/daemon/tests/processes/orders.rs`

**How it showed.** A thief invited an operator, who revoked the founder after the thief was revoked.

**Cause.** The history says who invited whom, but the operator had to trace that by hand.

**Fix.** A revocation and its preview name the guests, at any remove. `--with-invited` puts them in the same motion, and asks again for any who joined meanwhile.
Whoever gives the order is spared, with its own guests.

**Cost.** None unless asked for. It is no default, since a stolen founder has invited nearly everyone.

**Left.** A thief can still revoke the other operators first, and nobody can revoke the only operator. Both need a recovery key.
