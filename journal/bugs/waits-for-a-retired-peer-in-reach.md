# A cut-off ship is told that contact with a retired laptop will end its wait, and it does not

- Class: promise
- State: open
- Cases: none
- Test: `known_issue_a_ship_waits_for_a_retired_laptop_that_it_can_reach` and `known_issue_a_ship_waits_for_a_retired_voter_that_it_can_reach` in `rigs/lab/tests/simulated/waits.rs`

**How it showed.** Fuzz seed 1573455167: "still waits after its advice was followed". A ship with an old ledger said that cleanup waited for a silent laptop, and would go on
once there was contact with it. That laptop had been retired since, and knew it. The two could then reach each other, and the ship no one else. Ten minutes later it said the same.
In the test, the wait ends and every promise is kept once the ship reaches the fleet. Only the advice is wrong, and the ship's other advice, to reach the voters, is right.

Seed 538752476 showed the same with `NoQuorum`: the retired laptop was the only voter in the ship's old ledger. There the advice names nobody else but offers `restore-council`,
although the fleet has a working council. This wait too ends once the ship reaches a member. Seed 400366556 showed it with `PolicyLimit`.

**Cause.** A peer that knows of its retirement answers no call and takes no child (`may_be_told`), since nobody takes a ledger from a peer that it retires (`tell_ledger`).
So the ship cannot tell it from one that is away.

**Tried.** No change to the code. To believe the laptop's ledger would let a stolen key rewrite the roster. To leave `Silent` out while there is no council would hide who holds cleanup up.
A real mend is a packet by which a key says only that it is itself retired, so that the ship can send its operator to the fleet. The fuzzer's check is unchanged, and may draw this again.
