# An early join

## The problem

Most of the slowest hundredth of `peak-short` waits for the hub that loses power. Its orphans spent 0.4 s on its last packet, 0.8 s on the silence, a round trip
of 0.8 s on a solicitation, and another on the join. Only then could edits pass.

## Options

- **Join the spare at once.** But a silence is usually a lull: with a few typists, each run of keystrokes ends in one. Every lull would open a link at the spare,
  which sends 7 kB of subscription. It is the solicitation's round trip that filters those out.
- **A subscription that rides on the join.** It needs several packets before there is a session, and helps only the edits that come down.
- **Ask the spare to judge.** Hubs are 0.2 s apart and never quiet for long, so the spare knows of the loss before the solicitation arrives. The solicitation carries
  a join that names the lost parent. The spare grants it only if it has lost that peer too, keeps up, and has the better tree. Otherwise it answers as ever.

We built the last. A false alarm costs some 30 bytes, and where the spare learns late or is dead too, the old way goes on beside it.

## Figures

Simulated. The first two rows are medians of five seeds, and the others one run each.

| | Before | With it |
|---|--:|--:|
| A hub replaced, among 600 peers | 3.0 s | 2.0 s |
| The root's site replaced | 3.0 s | 2.0 s |
| `delay_p99` of `peak-short` with one peer a site | 1.86 s | 1.74 s |
| Its `bytes_per_edit` | 3.66 | 3.66 |

The whole of `peak-short` had 2.14 to 2.2 s, and 1.96 s at 5b7f956. The figure falls by less than the failover does, since lost packets and returning sites
then make up the tail. [Real runs](was-it-slower.md#winning-it-back).

## The price

By arithmetic, a hub that is held up for 1.6 s may now lose its children, where it took 2.4 s. A hub that is often late has its lag allowed for.
In one simulated run, pauses of the whole fleet for 2 and 4 s, and then of one hub for 2 s, moved nobody.

## What needs care

- An early join and the ordinary one that follows it must share a nonce. Otherwise the second ends the session that the first has just been granted.
- A silence at the spare proves no more than one at the orphan, since a lull reaches both. So a spare counts its own parent as lost only once a packet has gone unanswered too.
- While an early join was pending, packets of an unknown session from the spare got no reset, in case they had overtaken its welcome. The fuzzer found a stale link
  that lasted for ever that way (seed 1719649952).
