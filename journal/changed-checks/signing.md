# Changed checks: signed motions and epochs

| What changed | Verdict |
|---|---|
| Simulated and test peers have real keys, so every seed has another history. | **As strict.** Each peer has one of four keys, which still varies their order. |
| `Limits::TINY` reads 240 bytes of an untrusted key, not 160, since a request to join is 80 longer. | **As strict.** An invitation of 16 bytes became a proof of 96, so the margin is the same. |
| Three tests of the ledger issued one ticket twice. They now use a second ticket, or give the first more uses. | **As strict.** Each has as many uses left as before. The API draws each ticket at random, so it never issues one twice. |
| `an_expelled_key_never_returns_whoever_relays_its_ledger` let a relay bring a forged accomplice. That must now be refused. | **Stricter.** Its last two assertions are kept, on a ledger with no accomplice. |
| The lying peer signs its forgeries in each way that it can, so `removed_key_takes_over` tries six ledgers in place of one, and `member_forges_a_motion` four motions. As a reader it now skips only the check of signatures. | **Stricter.** Both cases hold, and both break at forgery 1 in a fleet that takes any signature. No run shows that forgeries 2 to 5 would pass there. |
| `a_cut_that_outlasts_a_contact_crosses_once` shuts the second laptop ashore during the calls. With it on, the ship's parent changes between calls in most histories, and the cut then crosses again from the new one. That is now a known issue with a test of its own, which shares the set-up. | **Not as strict.** It no longer shows one crossing with two peers ashore. That is an open bug, and its test fails only where it should. With one peer ashore the limits are the same. |
| Three tests in `waits.rs`, two in `council.rs` and two in `forks.rs` had a peer that does not know a newcomer. The newcomer is now invited through six operators, so that the peer still does not. Their assertions are the same. | **As strict.** The assertions are the same, for the peers that still cannot know a newcomer. A founder that is put back and goes on alone was run again on real peers, with a newcomer that it had invited itself: the fork is named, and nothing is mixed. |
| `a_founder_restored_to_before_anyone_joined_decides_nothing_and_finds_its_fleet_again` starts the founder where the member cannot dial it, since it would now be found at once. | **As strict** for `--find-again`. `newcomers.rs` has the founder that can be dialled. |
| The 12 kbit/s half of `two_voters_that_lose_what_they_had_cut_go_on_and_clean_up` settles for 45 minutes, not 15. The link is full for 14 to 28 minutes after the load ends (seeds 2, 3, 5 and 6, before signing), so only a lucky seed could pass. In place of the 15 minutes, the link may now be under four fifths full for only 5 while a marker is left (75 to 113 s were seen), and may carry 6 MB (2.6 to 4.1). | **Not as strict.** The deadline is tripled, and a run that takes 44 minutes with a full link and half as many bytes again now passes. The rate adds both directions, so 1,200 B/s can be two fifths of each. The times before signing were not measured again. 30 minutes and 4.5 MB would fit what was seen. |
| An expired ticket in a forged epoch is refused as `Fork`, not `Forged`. The test also tries to plant it. | **As strict** about the refusal, and the planting is new. That liar is no longer named. |
| `removed_key_takes_over` also demands that status names the liar, and the lab takes that wait for false of any simulated peer. | **Stricter.** But no simulated peer lies, so nothing checks that a liar cannot have an honest peer named. [It could](../bugs/forged-ledger-dated-back.md). |
| The checker no longer says that text "came back" if it left a retired peer that has read that its document is given up. Fuzz seed 671925679, with signing on 9daea3ac: that peer read of its retirement and of the give-up in one poll, so the copy in which it shows its withdrawn edits was gone when the checker looked. Nothing came back, and signing had no part. No other peer is excused. | **Not as strict.** The reason is sound, and the excuse is wider: it takes any give-up of that document in the whole ledger, not one read in that poll. So a retired peer stays excused in a document that has long been begun anew. The seed was not run again. |
| Three `known_issue_` tests that replayed raw seeds are gone, since real keys give those seeds other histories. Scripts take their place. | **As strict**, by reading. The three are mended since 38578867, each with a script in `damage.rs` or `giving_up.rs`. Between 019c86f9 and that, nothing showed them. |

## Tightened after those verdicts

| What changed | Verdict |
|---|---|
| The 12 kbit/s half of `two_voters_that_lose_what_they_had_cut_go_on_and_clean_up` settles for 30 minutes, not 45, and may carry 4.5 MB, not 6. On seeds 1 to 9, the last marker went after 9 to 28 minutes, and 2.4 to 4.0 MB were carried. | **Stricter** than the row above, and just what its verdict asked. Seed, load and the limit on slack are the same. It is still twice the first deadline of 15 minutes, so not as strict as that. By reading: the seeds were not run again. |
| The checker excuses a retired peer's text only for a give-up of that document that it has read in the same poll. | **Stricter.** `record.read()` moves on only after this check, so it is the index before that poll, and the claims after it are some of those that excused before. The excuse for damage is the same. By reading. |
| The lying peer has new lies, and sends any forged ledger without reading it if it is given a way. Its old lies are the same. | **As strict.** `return`, `seize` and `coup` take the same branches, and without `BACKDATE` it sends the same update. No old case has changed. By reading: the patch applies, but was not built. |
