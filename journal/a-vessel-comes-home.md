# A busy vessel comes home

## The problem

`season.toml` was once stopped at day 18, because each vessel's return took over five minutes to simulate. We took that
for a slow simulator. It was partly that, and mostly the protocol: `return-10k` has one peer and 20 documents, but a
vessel of five is away for four days, and strands some 700,000 edits in 200 documents behind 35 kbit/s.

Three small fleets showed it, each a base, two stations and one vessel. All figures are simulated, one run each.

| Away for | Stranded edits | | Home after | `peak_memory` | Other |
|---|--:|---|--:|--:|---|
| 11 h | 150,000 | Before | 2.2 h | 63 MiB | 577 claims; open documents took 2.0 h at the median |
| | | Steps 1 to 5 | 19 min | 29 MiB | open documents took 2.9 min |
| 2 days | 640,000 | Before | 54 min | 232 MiB | 5,230 edits of members in good standing died; `steady_p99` 22 min |
| | | Steps 1 to 5 | 44 min | 162 MiB | none died; `steady_p99` 1.2 s |
| 1 h, typing furiously | 640,000 | Steps 1 to 5 | not in 90 min | 403 MiB | |
| | | Step 6 | 22.6 min | 140 MiB | |
| | | Step 7 | 23.1 min | 123 MiB | |

`scenarios/vessel-returns.toml` is a smaller one still, and is in `make test`.

## The root: holes

A stream runs through all documents, and documents come home one at a time. So until the last has, every version that
holds part of the vessel's edits has a hole wherever its author turned to another document: one in twenty edits at best,
and nearly every edit in the third fleet, whose users type in several at once. [We had accepted that](versions-with-holes.md)
as "a subscription made at that moment is larger". But cuts are versions too, and go to everyone every 30 s.

## What we changed

1. **A version is coded by the edges that changed.** Before, a stream's ranges were spelt out from the first difference
   on, so each checkpoint, vote and Raft entry cost all the holes. A row that owes over 256 spans is held back.
2. **An old copy no longer keeps the holes of other documents.** They were withdrawn one by one, and each kept a copy of
   what the peer had at that moment.
3. **One shipmate claims, and seldom.** All five claimed the same ids, every ten seconds. Now the others leave it to the
   gateway for 10 ms a span, and claims are spaced by half the time since the first. A claim that had not read a rival's is
   denied: otherwise one that is long on its way kills what the rival has issued since, and all that was typed next to it.
4. **Eight stranded documents are hurried at a time.** All 200 were, so the open ones had no precedence.
5. **What a document waits for is remembered.** It was worked out for every document at every change that came, which
   was 65% of a profile. And a poll issues about 10,000 changes at most.
6. **The feed that brings a claim goes on.** Every claim had restarted every feed. A new subscription names each
   checkpoint that a document is at, and the new feed sends again whatever was folded since, so the further a catch-up
   had got, the more a restart cost. The sender of a claim has withdrawn before it sends, so its feed is sound.
7. **Checkpoints are spaced out by 5 ms a hole**, up to ten minutes, since a peer keeps a cut for each one at which it
   was sent a base. This is a trade. The memory multiple fell from 10.8 to 7.6 and the disk from 66 to 51 MiB, but
   `removal_to_cleanup` rose from 58 to 94 minutes, in a fleet whose stations were overloaded themselves. We kept it
   because the memory otherwise grows with the length of the catch-up.

Steps 1 to 5 were not measured apart.

## Wrong guesses

- **"Look at stranded changes only when one of them arrives."** No better: on board, most of what arrives is just those.
- **"Fewer claims will do."** It did for the first two fleets, and the third never came home. Only counting bytes by kind
  of message, and large allocations by where they were made, showed what each claim set off.

## Not built

Ids without holes would cure all of it. A stream for each document makes every version larger for ever. Blocks of counters
for each document need a new kind of edit to fill what is left of a block, and leave holes after every crash.

## What is left

- **`memory_multiple` exceeds 4 during such a return**, if it is sampled then: 7.6 in the third fleet, on a busy
  document of a station. The vessel counts as in contact from its first packet, but cannot acknowledge for 20 minutes.
- The last claim is hundreds of kilobytes, is kept for ever, and holds up each thin link while it passes.
- Filling holes was quadratic in moves of memory, 36% of the third fleet's profile, until [ranges were paged](a-hubs-memory.md#claims-and-holes).
