# The secret of a ticket lay on the disk of every voter

- Class: security
- State: mended
- Found by: the audits of 0d7b917
- Cases: `stolen_voter_has_the_ticket`
- Test: `no_entry_holds_the_secret_of_a_ticket` in `crates/protocol/src/ledger/tests.rs`

**How it showed.** The disk of a revoked voter held an unused operator's ticket, and a new folder joined with it.

**Cause.** The motions to invite and to join carried the secret, through every relay and into Raft's log.

**Fix.** The host hashes what a newcomer shows, and only that hash goes into the motion to join. The motion to invite, and the ledger, have
the hash of that hash. So not even a member can use a ticket that nobody has shown.

**Cost.** A new format of disk and wire.

**Independent reading.** Read the change, and found nothing.
