# Strangers are rationed, and go unnamed

Both changes come with [the fix for floods](../bugs/strangers-flood-a-port.md).

Four tests of the transport fill its places for strangers and for handshakes, from one host and at once. The ration now stops that host long before, so they run with the ration lifted (`Sky::unrationed`). Their loads and assertions are as they were.

One simulated test demanded that a ship names a neighbour that only claims a longer ledger. That was the bug, since any stranger can claim it.
As `a_newcomer_that_can_prove_nothing_says_why_it_waits_and_the_ship_names_no_stranger` it demands the opposite of the ship, and the same as before of the newcomer.

## Second reader's verdict

- **The four tests: as strict.** With the ration they would no longer fill the places, and would prove nothing. The ration has tests of its own, which were run 100 times, since its hash is not seeded. All passed.
- **The ship's status: weaker, as the cost of the fix.** The old demand was of a true newcomer, whom the ship's crew can now find only on the newcomer's own screen. Read, and not run.
