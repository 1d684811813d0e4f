# A fleet with no fast site uses every uplink

All figures are simulated, one run each. A run is chaotic: a byte more in a message gives another failover, and has moved `delay_p99` by half.

## The problem, and the roofline

`surge-without-hubs.toml` had failed its gates for two releases. Three sites have 320 kbit/s up and 640 down, and fifteen have 150 each way. For six minutes people paste
9,600 characters a second, and the root is out for four of them.

| | |
|---|--:|
| The surge, at 1.41 bytes a character, with typing | 114 kbit/s |
| On a link, where payload was 82% of the bytes | 139 kbit/s, or 95% of a small site's downlink |
| For 17 receivers | 2,360 of the 3,210 kbit/s of all uplinks |
| What a relay with two children gives each | 75 kbit/s |
| What one site has open; what a chain of three has | 42%; 65% of the load |
| What the root writes while it is out | 470 kB, or 30 s of an empty downlink |

So the fleet can just carry it, if nearly every site relays and nothing crosses twice.

## Where the bytes went

Each peer was made to print every message, and each link's bytes.

- **Half of the uplinks were idle**, at 3 to 20 kbit/s, while the relays sent all that they could.
- **The tree did not even follow its plan.** Nobody moves during a transfer, or to a parent that is behind, and both were always so.
- **Seals were 40% on top of the text** (27.7 million ids against 69.6). Being behind made them, and they put the load over the downlinks.
- **Bases were up to a third of the bytes under load, and nearly all afterwards.** A net change repeats all since its receiver's checkpoint, whatever that has had since. After a move that is the oldest checkpoint of any document.
- **Previews saved nothing.** A marker was reckoned at a byte a character, but a deleted paste is one run.
- **Segments resent deleted text.** The text of a document under 1 MB was counted as pieces, so pasted logs got segments.
- **Links ran at 55 to 75% with a backlog.** A full packet is slow onto both thin links, which passed for a queue, and the second satellite for another sender. So each stray loss cut the rate by three tenths.
- **The live channel held 30 s of pastes.** The council's messages and the tree's news waited behind them, and owed documents got no turn.

## The designs

**Chains.** An ordinary relay gets one child. Among equal links that uses as much as any number of trees could, and needs no second parent. It costs a hop for each site, so the root
changes over only once the backlog of a branching tree would have cost as much. Among 18 sites that is at once, and among 100 after minutes.

**Supply links.** A site that is back divides the documents among its parent and up to three leaves. A stripe passes both ways on its link alone. If it passed only downwards, the site would have to send its parent
whatever its own edits rest on. The other documents stay owed, so no checkpoint or freshness rests on a new link.

**Several trees** were not built. They carry no more than chains, and would save hops only in a large fleet. See the limits below.

## Each step

The scenario was cut to eight or nine minutes, with four to settle. Each row has those above it. From the seventh on, the runs also have that day's changes to seals and to the order of a return.

| | `delay_p99` | With no seals |
|---|--:|--:|
| The start, whole | 524 s, fails | |
| Chains | 337, fails | |
| Moves despite transfers, and no previews | 259, fails | 211, fails |
| Journals kept and replayed; text is no pieces; odds within a code point | 428 | 124 |
| Upward bulk ranks as live; a stray loss is no overflow. Whole, it passes: 189 and 382 s in two builds | | 103 |
| Supply links | infinite, with a root in mid-chain | 86 |
| A short live channel, the oldest debt first, and fewer seals | 86 | 92 |
| A plan that is mended, and no paste of under 30 s deferred | 66 | |
| Orphans wait out stale offers, and own edits go straight to the root | 65, and 70 on another seed | |
| Long text counts by code points before it goes to zstd, and the day's other changes. **Whole** | **48, 61 and 66 in three builds; all pass** | |

By itself, on the last row but one:

| Without | |
|---|--:|
| The link to the root | 104 s |
| The oldest debt first | 91 s |

| Other gains by themselves | Before | After |
|---|--:|--:|
| A stray loss is no overflow: payload of a lone sender at 150 kbit/s and 1.5% loss | 74% | 86% |
| Odds within a code point: bytes a pasted character | 1.41 | 1.38 |
| Supply links: a ship of 96 and 480 kbit/s that is back after 15 minutes, in two builds | 51 s | 38 s |

| Other fleets, with all of that day's changes | Before | After |
|---|--:|--:|
| `surge-among-equals`: `delay_p99`; `all_p99` | 62 s; 299 s | 25 s; 58 s |
| `mesh`, five minutes: `delay_p99` | 14.3 s | 8.6 s |
| `short/no-hubs`, which is never strained: `delay_p99` | 5.0 s | 5.5 s |

## What failed

- **Bulk that yields to any queue on its way**, so that a relay's parent would give way to its child. Its runs took 69 and 181 s against 66. The worse one met the trap below, but nothing showed a gain. It was three lines, and was not kept.
- **Seals as unwanted documents.** It halved the delay while seals were large, and gained nothing once they were not. It would let a passage show before its mark.
- **Planning anew when the root fails.** Every site then has old and new neighbours that are ahead of it, and both send it the same backlog.
- **Taking a loss for an overflow only near the deepest queue yet seen.** We keep the queue short, so that is hardly deeper than the usual one: 74% as before.

## Wrong guesses

- That a fleet which has chains keeps them. After the root failed, three branches joined each other's tails on stale offers. The new root took the absent for away, found that chains could not seat so many leaves, and so
  saw no reason to look again at who was back. Strain is now judged on the sites that are there.
- That the root's ordinary measure of the load would do. It errs high on purpose, and would have made a chain of `mesh`.

## What stands in the way

- **The must of 60 s has no margin, and the goal of 25 s is missed.** The slowest hundredth is the root's return, both ways. Its own edits take some 25 s to reach the new root, and must then share downlinks that have a third to spare.
- **No checkpoint is made during the surge,** since the voters hold ragged versions, and no leaf could hold one if it were. So the busiest document is replayed to the returning site: 700 kB, or 60 s of one uplink, where its text is 110 kB.
  A level for each document would cure that.
- **A downlink has no priorities.** One neighbour's bulk takes half of it from another's open documents.
- **Stripes begin 7 to 10 s after a return,** since joins go one at a time. A move of the parent ends them.
- **A large fleet of equals** gets chains late or never, and then pays a second for each site. Only several trees would help it. No such fleet was run with documents.
- Sites with no address are leaves, and each chain ends in only one. A fleet with many gains little.

`driftline-lab fuzz --surges` draws small fleets of this kind. Of its first 24 seeds, 23 formed chains and 15 divided their documents.

None of this has been run on real peers.

**A test that hangs on one byte.** With a byte more in the survey, `beside_tcp_each_gets_at_least_half_of_an_equal_share` left TCP 18.9 kbit/s of 88 behind a queue of 30 s, where it must have 22.
That fleet is never strained. The survey now has that byte only under strain, but the share on such a link is evidently less sure than three seeds show.
