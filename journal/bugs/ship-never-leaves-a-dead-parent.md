# With short contacts, a ship never left a dead parent

- Class: hang
- State: mended
- Found by: the audits of 0d7b917
- Cases: `ship_never_leaves_a_dead_parent`
- Test: `a_ship_with_short_contacts_leaves_a_hub_that_died_in_a_transfer` in `crates/protocol/tests/network/tree.rs`

**How it showed.** Its hub died in a transfer. In twelve contacts of a minute with a sound hub, a line never left the ship.

**Cause.** Another's offer had to stand unbroken for up to 90 s (`network/overlay/offers.rs`).

**Fix.** The time in which any offer could have been taken adds up, until the parent answers again. Only the few seconds that an offer waits for its own flaws must be unbroken.
`a_ship_with_short_contacts_keeps_a_sound_hub_through_a_transfer` shows the other side.

**Cost.** None.

**Independent reading.** Read, and its case and `make test-networks` run again. Nothing was found.
