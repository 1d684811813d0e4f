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

**Left.** A thief can still revoke the other operators first, and nobody can revoke the only operator. Both need a recovery key. `known_issue_a_stolen_operators_laptop_can_revoke_the_other_operator_first` shows it.

**Why no rule of the council's ends that.** With two operators, the ledger sees two keys with the same rights, and cannot see who holds them. Whatever lets the owner revoke the thief lets the thief revoke the owner.
These were worked through on paper, and none was built:

| Rule | What goes wrong |
|---|---|
| An operator cannot revoke a senior one | A stolen founder can never be revoked. |
| A revoked operator may answer in kind for a week | So may a revoked thief, in the usual case that the owner was first. |
| A second member must agree | The thief invites one. If new members do not count, `revoke` waits for a second person, while the thief writes. |
| With three or more, nobody revokes the last other one within a week of revoking the first | The thief names itself the only voter, and the fleet's age then runs at its `--clock-scale`. And two laptops that are stolen together can no longer be revoked together. |

It takes something that is not on the laptop, such as a recovery key. Disk encryption gives the same.
