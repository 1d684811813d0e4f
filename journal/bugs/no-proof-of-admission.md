# A ship believed no member that it had not heard of

- Class: hang
- State: partly mended
- Found by: the audits of 0d7b917
- Cases: `newcomer_and_cut_off_ship_never_sync`, `newcomer_on_a_cut_off_ship`, `ship_outlives_its_contacts`
- Test: those in `rigs/lab/tests/simulated/newcomers.rs`, and `no_credentials_pass_that_no_operator_in_office_stands_behind`

**How it showed.** A newcomer and a ship that was cut off before it joined exchanged nothing. A ship whose contacts had all been replaced never came home. The story `newcomer` showed the first too.

Four fuzz seeds [at 4dcb0fb](../runs-of-the-simulator.md#at-4dcb0fb) did not come to rest for this: `a_ship_comes_home_though_a_newcomer_has_expelled_the_only_voter_that_it_knows`.

**Cause.** A key that the ship's roster lacks is a stranger, and its ledger is not read.

**Fix.** A member that hears from an older roster than its own admission sends its credentials (`ledger/credentials.rs`): [the warrants](forged-motion-or-ledger-changes-the-roster.md) that lead to it from an operator
whom the ship knows. The ship then takes it for a contact, and asks it for its ledger. That ledger must admit the sender, or a revoked key could speak under a new one, made with the ticket that it joined with.

**Cost.** One packet of about 210 bytes for each admission, with each answer from the older peer until that has the ledger, and 0.1 ms to check each. Whoever has a ticket's secret and the ledger's record of it
is told the roster by a ship that has not heard that the ticket is dead, and can fork that ship.

**Tried.** The newcomer must dial, since the ship has no address for it: a ship behind NAT whose contacts are all gone still needs `join --find-again`. So does a peer with no roster, which has no operator to check against.
One packet holds five admissions (`known_issue_credentials_do_not_lead_through_six_operators`). More would need the ship to keep state for strangers.

**Independent attack**, at 31db95fe. On real peers, a proof of five admissions passed, with the largest number of uses, one inviter retired, another revoked, and the newcomer renamed. By reading, any stranger can now learn a peer's epoch number.
