# Changed checks: signed motions and epochs

| What changed | Verdict |
|---|---|
| Simulated and test peers have real keys, so every seed has another history. | |
| `Limits::TINY` reads 240 bytes of an untrusted key, not 160, since a request to join is 80 longer. | |
| Three tests of the ledger issued one ticket twice. They now use a second ticket, or give the first more uses. | |
| `an_expelled_key_never_returns_whoever_relays_its_ledger` let a relay bring a forged accomplice. That must now be refused. | |
| The lying peer signs its forgeries in each way that it can, so `removed_key_takes_over` tries six ledgers in place of one, and `member_forges_a_motion` four motions. As a reader it now skips only the check of signatures. | |
| `a_cut_that_outlasts_a_contact_crosses_once` shuts the second laptop ashore during the calls. With it on, the ship's parent changes between calls in most histories, and the cut then crosses again from the new one. | |
| Three tests in `waits.rs`, two in `council.rs` and two in `forks.rs` had a peer that does not know a newcomer. The newcomer is now invited through six operators, so that the peer still does not. Their assertions are the same. | |
| `a_founder_restored_to_before_anyone_joined_decides_nothing_and_finds_its_fleet_again` starts the founder where the member cannot dial it, since it would now be found at once. | |
