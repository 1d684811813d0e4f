# Returns at full size

## The questions

One machine plays neither the target's 1,500 peers nor the bad day's 600 without starving the hubs, and a starved hub decides the result. Small fleets show each cause, but not which is largest at full size.

1. Before the changes: in which functions do a hub, a gateway and a leaf spend their time, in the target's two returns, in the bad day's, and at the peak?
2. After them: do the target and the bad day keep their musts, and what is slowest then?
3. Does the target pass with its hosts split for 30 s at the peak, and two losing power?

The target takes sixteen hosts, of which the eight with a hub have eight cores and the others four. The bad day takes twelve of eight, and the peak four of eight.

## Every run

Real peers, one run each, on virtual hosts that lost up to half of their time to other guests in single slices. The builds have frame pointers, for the profiles. The target's `settle` was 4 minutes.
No run lost a saved edit, had a wrong text or refused an edit for load. The two builds in the middle were never on the main line as they stand, so they are named by what they had.

| `target` | b07357ca | 697a7129 | The first changes | 374215a8 | Must | Floor |
|---|--:|--:|--:|--:|--:|--:|
| `delay_p99`, s | 4.8 | 7.9 | 3.6 | **3.6** | 3.2 | 2 |
| The removed ship's median, s | 13.5 | 12.6 | 9.5 | **8.3** | 8 | 4.5 |
| Largest peer, MiB | 154 | 156 | 179 | **141** | 128 | |

Each of these fails the scenario's bound on memory, and the second its bound on delay. One of its ships' hosts was starved. The first changes were the claim on admission, offers by folder and short turns.

| `bad-day` | b07357ca | 697a7129 | With the new order of a return | 374215a8 | Must | Floor |
|---|--:|--:|--:|--:|--:|--:|
| `delay_p99`, s | 82 | 41.5 | 28.1 | 22.6 | 25 | 10 |
| Bytes an edit | 10.4 | 8.17 | 7.09 | 6.83 | 7 | 5 |
| `save_p99`, s | 2.0 | 0.08 | 0.07 | 0.03 | 0.3 | |
| Largest peer, MiB | 173 | 172 | 199 | **158** | 140 | |
| The slowest pair, s | 201 | 141 | 221 | 96 | | |

The last three passed every gate. The third had a `settle` of 3 minutes, and a sampler of the heap on the hubs' hosts.

**With faults of the hosts,** at 374215a8: they were split in halves from 435 to 465 s, and two lost power at 490 s for 20 s, one of them a hub's. Nothing was lost or refused. That time counts as delay, so the run fails its bounds, with 8.2 s and 176 MiB.
The slowest 1% of each five seconds' edits was under 4 s as soon as the split had ended, but only 35 s after the power was back, where the must is 20. Each of those hosts starts 94 peers at once. The bad day's middle build gave 8.1 s and 205 MiB.

At 374215a8, on one host of eight cores, `blackout-quick` took 26.3, 26.1 and 26.8 s, and `blackout3` 80, 81 and 89 s. All six passed. The musts are 35 and 90.

On four hosts, `peak-short` took 4.1 s and 5.63 bytes at 697a7129, and 3.5 s and 5.19 with the first changes. Both passed.

## Where the time goes

Seconds, as 697a7129 → 374215a8. The hub is the median one. The bad day's figures are from every fortieth pair, which understates each peer's slowest.

| Phase | Limit | Median edit | Slowest 1% | Half the peers | 90% | The last | Hub: computing, waiting for a core, on disk, uplink |
|---|--:|--:|--:|--:|--:|--:|--:|
| Target: calm | 0.9 | 1.15 → 1.13 | 1.8 → 1.7 | 1.6 → 1.4 | 2.2 → 2.0 | 8.7 → 6.3 | 11, 2, 1, 3% → 10, 2, 0, 3% |
| Surge | 0.9 | 1.19 → 1.22 | 2.1 → 1.8 | 1.4 → 1.4 | 2.0 → 1.7 | 2.8 → 2.5 | 29, 3, 0, 10% → 27, 4, 0, 10% |
| A hundred ships return | 2 | 2.45 → 1.87 | 10.2 → 3.9 | 4.4 → 3.3 | 6.3 → 3.8 | 13.4 → 9.1 | 51, 4, 0, 18% → 41, 5, 0, 17% |
| The removed ship | 4.5 | 1.28 → 1.19 | 13.1 → 8.6 | 1.5 → 1.3 | 2.6 → 1.7 | 15.3 → 13.1 | 18, 4, 0, 6% → 14, 2, 0, 5% |
| Bad day: calm | 0.9 | 1.18 → 1.18 | 1.9 → 1.8 | 1.9 → 1.9 | 2.9 → 2.5 | 79 → 18 | 12, 2, 1, 7% → 11, 1, 0, 7% |
| A quarter return | 5 | 1.55 → 1.43 | 14.5 → 8.1 | 8.0 → 6.5 | 23 → 15 | 128 → 69 | 31, 3, 1, 27% → 22, 2, 0, 23% |
| All return | 10 | 11.6 → 6.8 | 49 → 25 | 33 → 14 | 41 → 21 | 141 → 96 | 58, 19, 1, 61% → 47, 12, 1, 52% |

Ships wait for input for over 85% of each phase. The last ones are receivers that were out, and the removed ship's readers.

## What each change gains by itself

Those are nearly all simulated: [a hub in a rush](a-hub-in-a-rush.md), [lean coders](lean-coders.md), [a crew](a-crew-comes-home-at-once.md), [when all return](when-all-return-at-once.md), [seals](the-bytes-of-seals.md),
[the coder](guessing-runs.md), [failover](failover-in-a-surge.md), [the leader](a-leader-at-the-root.md), [every uplink](using-every-uplink.md), [the logs](writing-past-the-cache.md) and [a turn's allowance](one-allowance-for-a-turn.md).

## What stands in the way

- **The target's delay is still the hubs' one thread.** A mean over 13 s hides it: in the nine seconds of the hundred's return, the five busiest hubs compute for 6.7 to 8.5. Over two fifths of that is coding for each child.
  The removed ship's pairs take half of the slowest hundredth even at their floor, so 96% of the hundred's must be under 3.2 s, and about 89% are. Coding on more threads, or at the site's idle second peer, is not built.
- **The removed ship** takes 5.1 to 5.5 s in a small simulated fleet, and 8.3 here. The difference is not traced.
- **A hub's memory.** The target's hubs take 132 to 141 MiB, and their shipmates with no children 86 to 93, of which 30 is the program. On the bad day a hub keeps a set of ids for each child that is behind, some 40 to 50 MiB.
- **The bad day's hubs** compute for two thirds of the return's first 30 s or more. Seals are half of the open documents' bytes, and [must go ahead of their text](when-all-return-at-once.md).
- **`surge-without-hubs`** passes, at 48, 61 and 66 s on three builds. The last is 2bb82ab5, so the must of 60 is missed. Several trees are not built.
