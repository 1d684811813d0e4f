# What seals put on the links, and which of it can go

**The problem.** Seals were half of a return's bytes, and a third of the peak's. We took those for the seals of late edits, most of them dead on arrival.

**The method.** One hub of each simulated fleet coded every change that it got, and counted the bytes by kind of line. Each figure is one run, and another history moves a kind by about a tenth.
*Peak* is `peak-short` with one peer a site. *Bad day* is `bad-day` with 32 sites and a quarter of the load. *Small peak* has 22 peers and 60 documents, at 400 edits a second.

## Where the bytes were

| Thousands of bytes | Peak | Bad day | What it is for |
|---|--:|--:|---|
| Text | 712 | 636 | |
| Late seals | 54 | 302 | One for each passage that was changed apart, at 20 bytes |
| Marks | 121 | 231 | A delete in a conflict keeps the rest marked |
| Notes | 75 | 126 | A restore or a paste brings the conflict back |
| Disputes | 47 | 78 | A delete has taken a seal, so the sides are quoted |
| Answers and objections | 53 | 110 | The other side's wording, or the only sign of a conflict |
| Removals and fences | 4 | 22 | |

**Wrong guess:** the late seals are a seventh of the peak's, and few die on a bad day, where a site changes a busy document in only a dozen places.
Over half is what *later* edits write, because these typists go on editing inside conflicts and never settle one. So a fleet in contact publishes seals for as long as it has conflicts. One that has none publishes nothing, as `flood.toml` shows.

## What each change gains

| Small peak, thousands of bytes | Marks | Notes | Disputes | All seals |
|---|--:|--:|--:|--:|
| Before | 48 | 32 | 16 | 159 |
| A mark names only what no dispute does, and the conflict's two ends | 31 | 27 | 20 | 139 |
| And links code notes by their numbers | 30 | 17 | 23 | 129 |
| And a delete in a long conflict quotes no sides for a seal whose passage it has taken | 32 | 19 | 10 | 118 |

The last has a price: in a conflict of over 80 characters, the wording of a passage that has been deleted is no longer listed. It was partial, and could not be chosen. The other seals now stay, so their sides remain whole.
Text with no white space counted as one word, however long. So in `surge-without-hubs` five deletes had quoted 97,000 bytes, which was 89% of its seals in the first 150 s. Its disputes now take 400.

## A peer that nobody hears

| Option | |
|---|---|
| A link sends a removed seal as blanks | Argued only. A cut may have the line and not its removal, and the peers' digests would then differ. |
| A net change of the companion | Needs a checkpoint that has those edits, so it helps only on the way down. |
| **The seal stays pending until the text can leave** | Chosen (`seals/holding.rs`). Later edits take it over as they do any pending seal. |

Simulated `blackout-quick` then publishes 10,100 seals for 13,200, in 270,000 bytes for 402,000. The first half of that outage is too short to hold any.
Its `delay_p99` went from 26.8 s to 23.2, and its bytes an edit from 9.5 to 8.5, but that build had other changes too.
At most 2,000 are held, at some kilobytes each. A crew holds none, since a shipmate must see a seal to take it over.

Three things went wrong on the way:

- **A copy of a disk dropped its pending seals.** It would now deliver a whole absence unsealed, so it keeps the held ones. But a backup would then publish seals that had served long ago. So they wait for the ledger, and go if a checkpoint has their edits.
- That rule dropped the seal of an edit which a shipmate had delivered while its laptop was off (`fuzz --corrections`, seed 79300093). Only an edit that was made after the peer was last heard is held.
- Hundreds of seals in one change passed 32 kB, which a link packs as plain text: 42 bytes a line, where it had been 30. They now go in smaller changes.

## Processor time

On 600 real peers, seals had 4% of the samples in calm, 10% in the blackout of a bad day, and 9% in its return. Reviews and the search for notes had under 2%, so they were not made background jobs.
**They are not why a peer that is cut off works harder.** 37% of its samples went through the edits that its clients await, which the lab adds to for as long as the outage lasts.

An edit in a conflict judged each seal nearby up to five times, and now does so once (`seals/verdicts.rs`). A review read who had written all the text between each two seals, and now stops at the first stranger.
Together those took the counted steps of `blackout-quick` from 1,150 million to 300. They were not measured apart.

## What stands in the way

- A mark must name every character that it keeps marked, and two thirds of its bytes are ids far from the last. Pegs would take fewer, but a line with pegs has no sides, and stored lines may not change their meaning.
- Twelve of a note's 30 bytes are checksums.
- Fences at fewer than 64 seals would end most marks and answers in busy documents. That gives up their sides, so it was not tried.
