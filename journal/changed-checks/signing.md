# Changed checks: signed motions and epochs

| What changed | Verdict |
|---|---|
| Simulated and test peers have real keys, so every seed has another history. | |
| `Limits::TINY` reads 240 bytes of an untrusted key, not 160, since a request to join is 80 longer. | |
| Three tests of the ledger issued one ticket twice. They now use a second ticket, or give the first more uses. | |
| `an_expelled_key_never_returns_whoever_relays_its_ledger` let a relay bring a forged accomplice. That must now be refused. | |
| The lying peer signs its forgeries in each way that it can, so `removed_key_takes_over` tries six ledgers in place of one, and `member_forges_a_motion` four motions. As a reader it now skips only the check of signatures. | |
| `a_cut_that_outlasts_a_contact_crosses_once` shuts the second laptop ashore during the calls. With it on, the ship's parent changes between calls in most histories, and the cut then crosses again from the new one. That is now a known issue with a test of its own, which shares the set-up. | |
| Three tests in `waits.rs`, two in `council.rs` and two in `forks.rs` had a peer that does not know a newcomer. The newcomer is now invited through six operators, so that the peer still does not. Their assertions are the same. | |
| `a_founder_restored_to_before_anyone_joined_decides_nothing_and_finds_its_fleet_again` starts the founder where the member cannot dial it, since it would now be found at once. | |
| The 12 kbit/s half of `two_voters_that_lose_what_they_had_cut_go_on_and_clean_up` settles for 45 minutes, not 15. The link is full for 14 to 28 minutes after the load ends (seeds 2, 3, 5 and 6, before signing), so only a lucky seed could pass. In place of the 15 minutes, the link may now be under four fifths full for only 5 while a marker is left (75 to 113 s were seen), and may carry 6 MB (2.6 to 4.1). | |
| An expired ticket in a forged epoch is refused as `Fork`, not `Forged`. The test also tries to plant it. | |
| `removed_key_takes_over` also demands that status names the liar, and the lab takes that wait for false of any simulated peer. | |
| The checker no longer says that text "came back" if it left a retired peer that has read that its document is given up. Fuzz seed 671925679, with signing on 9daea3ac: that peer read of its retirement and of the give-up in one poll, so the copy in which it shows its withdrawn edits was gone when the checker looked. Nothing came back, and signing had no part. No other peer is excused. | |
| Three `known_issue_` tests that replayed raw seeds are gone, since real keys give those seeds other histories. Scripts take their place. | |
