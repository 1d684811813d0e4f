# Signing the ledger

One member with a changed program [could forge the ledger](bugs/ledger-is-not-signed.md), and so make markers go that a ship had not seen. [The council's page](../docs/council.md#who-signs-what) says what is signed now.

## Who may sign

| Option | For | Against |
|---|---|---|
| The voters of each state, proved by a chain | The narrowest trust | Seats change many times a day, so a ship would fetch megabytes after a winter |
| A list of up to 16 that operators sign | Two thieves must both be on it | Existing fleets need an operator's step. The council could no longer move to whichever sites are up, so a large fleet would stall where it now does not |
| **Any two members that may write** | Operators have signed for those keys already. No new state, and no step | Any two stolen laptops will do |

The last was chosen, since no honest fleet may lose its council for this. Neither of the others was built.

## When a follower signs

Signing after the commit takes another round trip, and each voter would need two ledgers: the one that it has applied, and the one that it can prove.
So a follower signs when it appends. Its signature names the leader, and counts only beside that leader's. A lying leader can then publish a lawful state that was never committed, and so fork the fleet. It can do that under Raft anyway.

## Routed messages

The first attempt signed each. `a_link_too_thin_for_the_load_keeps_open_documents_live_and_falling_behind_adds_no_work` then spent 77 B/s on each link for stability, where it had spent under 30, and the simulator's `old_disks` tests took 60% more processor time.
A tag of 8 bytes under a key that the two ends share does the same work. The key is X25519 on their Ed25519 keys, which brings in `curve25519-dalek`, since `ring` has no static key agreement.

## A leader that lies

In a fleet of five every member has a seat, so a second signature is worth little unless its maker checks what the leader says. The evidence lies in the log, and is judged by the ledger alone.
A check by a follower's own clock or disk was ruled out: a new leader can inherit an entry that no other voter would then take, and the council would stop for good.
For the same reason the leader checks its own evidence against its undecided entries, one of which may revoke a signer.

## Revoking first

To shun a key from the moment of the order would cost an honest council of two its majority, and could cut the only way between the operator and the voters. So in the attempt, an operator's signed *ban* comes after a minute, lapses after five, and spares a voter that the council needs.
Its tests pass: a voter that wrecks every election is revoked, and cannot stop a restoration. But it stalled two honest fleets of the fuzzer's first 600 for over twenty minutes. In seed 196 the other voters were a majority, but were confirmed only once the banned one was back. In seed 99 several operators were revoking at once. So a ban now also takes an order to restore the council, and no fleet stalls by itself.

## Cost

Bytes a second on each link between sites, in the simulator, for the nine peers at five sites of `a_link_too_thin_for_the_load…`, seed 1:

| | At 20 edits a second | With its surge |
|---|--:|--:|
| Before | 13 | just under 30 |
| Signed states and rows, and tags | 25 | 54 |
| With evidence | 32 | 69 |

Each ledger update has 135 bytes more, which is 0.4 MB a day for a site while anyone types all day. A row has 64 more. An idle fleet pays only for the tags.
By reckoning, 600 members send 42 kB of rows for each checkpoint, or 11 kbit/s, to the leader and from there to one voter. That was not measured.

## What is left

1. **Votes as evidence.** Sign each `Vote`, add them to `Evidence::Rows`, and check the cut with `held_by`. `known_issue_a_leader_can_cut_edits_that_no_voter_holds` then passes.
2. **The fleet's age.** Put the time since the last checkpoint into each signed vote, and let the age grow by the second longest. `Tick` and `Review` then need votes too.
3. **Write-offs, answers and returns.** Sign `Starved`, `CatchingUp` and a returning peer's request, and demand them as evidence.
4. **A peer with no ledger.** Keep the founding's seal, and whether states are signed, in `contacts.json` and in new tickets, and check both in `Council::learn`.
5. **Two thieves.** An operator's list of eligible signers, as an epoch with a warrant. `has_signed` and `choose_voters` would both go by it. Without one, all stay eligible.
6. **Fewer rows in large fleets.** Ask every two minutes above 60 members. `TIME_TO_ANSWER` in `ledger/silence.rs` must follow, or all are named as blockers.
7. **Repeats.** A relay can deliver a true message again, much later. `Starved`, `Drained` and `NotLeading` need the index that their sender had read.
8. **Bans in `status`.** Neither side says that a key is being shunned.

## Conversion

Nothing in a stored ledger changes: the certificate follows its bytes, and an old one has none. The first entry that upgraded voters commit has one, and each peer demands them from then on.
Unsigned rows that a cut-off peer had kept are dropped, and each member signs its own when it starts.
Waiting checkpoints from before have nothing to prove their cuts, so two voters [sign them afresh](bugs/acknowledged-markers-waited-for-a-ship.md).
