# A cut-off ship is told that contact with a retired laptop will end its wait, and it does not

- Class: promise
- State: mended
- Found by: the fuzzer
- Cases: none
- Test: `a_ship_that_reaches_only_a_retired_laptop_is_sent_to_the_fleet` and `a_ship_that_reaches_only_a_retired_voter_is_sent_to_the_fleet` in `rigs/lab/tests/simulated/waits.rs`

**How it showed.** Fuzz seed 1573455167: "still waits after its advice was followed". A ship with an old ledger said that cleanup waited for a silent laptop, and would go on
once there was contact with it. That laptop had been retired since, and knew it. The two could then reach each other, and the ship no one else. Ten minutes later it said the same.
Seed 538752476 showed the same with `NoQuorum`, whose advice offers `restore-council` although the fleet has a working council, and 400366556 with `PolicyLimit`.

**Cause.** A peer that knows of its retirement answers no call and takes no child, since nobody takes a ledger from a peer that it retires. So the ship could not tell it from one that is away.

**Fix.** Such a peer tells whoever has an older roster that it is itself out (`Control::Expelled`). The ship then leaves it out of every wait that asks for contact, says why, and sends its operator to the fleet.
The work itself still waits for the fleet, as it must: ledgers are not signed, so to believe the laptop's would let a stolen key rewrite the roster. A thief can change only what status says of its own key.

**Cost.** One more packet on the wire.

**Independent reading.** By reading, a key that is not trusted is neither told nor believed, and the packet is never answered. The lab's check of the new cause was too lax, and is [strict now](../changed-checks/returns.md).
