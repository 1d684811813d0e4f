# With short contacts, a ship never leaves a dead parent

- Class: hang
- State: open
- Cases: `ship_never_leaves_a_dead_parent`
- Test: the cases, which `rigs/cases/open.txt` expects to fail

**How it showed.** Its hub died in a transfer. In twelve contacts of a minute with a sound hub, a line never left the ship.

**Cause.** Another's offer must stand unbroken for up to 90 s (`network/overlay/offers.rs`).

**Tried.** Nothing yet. The time in which others answered and the parent did not could add up across lapses.
