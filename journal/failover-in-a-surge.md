# Failover in a surge

## The problem

In real `peak-short` on four machines, 2,900 of the 6,500 pairs that took over 2.6 s were under way when the root lost power. They took 4 to 8 s, where the simulator replaces a hub in 2 s.
We sorted them by the hubs of their two ends. Edits between the surviving hubs' sites showed again 2.7 s after the loss. The orphans came in two heaps: 18 at 3.3 to 3.5 s, and 11 from 4.2 to 6.2 s.

The hubs had waited for a core for half of that time, so they had lags. The simulator gave the same picture once every peer was paused a few times before the loss, or the hubs had a slow processor. It showed three causes.

1. **The new root went on vouching for the old.** Its link to that was only suspect, and until it stalled, it told the other hubs that the lost one was above them. So those granted no early join, and their
   offers ran through the lost parent. Two thirds of the orphans waited for that. Without lags and with two peers a site, the stall happens to come just in time, which is why we had never seen it.
2. **Both ends' lags were added** before a silence counted. Each is that peer's slowest turn of the last minutes.
3. **A hub that lagged by over a second granted no early join,** nor did one that was behind. In a surge all do. The orphan then waited 0.6 s for a better offer, but asks the other hubs only after 0.95 s.

## What was done

A spare that welcomes an orphan of its own parent has a second witness, and counts its own link as stalled. Doubt begins after the greater of the two lags, while a peer with no witness still gives its parent both, less one probe's interval.
A settled hub takes an orphan at once unless its lag is over 4 s.

Simulated, one run each: four hubs and 24 sites. Seconds until the last hub, and the last orphan, has a new parent.

| | No lag | Lags of 0.5 s | Lags of 1.5 s (`slow-failover`) | Its `delay_p99` |
|---|--:|--:|--:|--:|
| Before | 0.9, 2.0 | 1.9, 3.0 | 5.5, 8.4 | 7.1 |
| The first alone | 0.9, 2.0 | 1.9, 3.0 | 5.5, 8.4 | 7.1 |
| The second alone | 0.9, 2.0 | 1.4, 3.1 | 5.5, 8.4 | 6.9 |
| The third alone | 0.9, 2.0 | 1.9, 3.0 | 3.9, 8.4 | 6.2 |
| **All three** | 0.9, 2.0 | **1.4, 2.5** | **2.4, 3.4** | **3.5** |

With 40 sites of one peer, in a surge of 4,000 edits a second and with hubs of 0.12 cores, nobody lags, and only the first matters: the last orphan is placed after 2.0 s and not 3.0, and `delay_p99` is 2.4 s and not 2.9.

## The price

A root that stands still loses its children after 1.2 s and its lag, also when the other hubs lag as much. Before, that held only while they kept time.

## What is left

The silence of 0.6 s, the lag, and the orphan's round trip. A lag is a power of two less half a second, so one turn of 1.1 s costs 1.5 s at a failover for the next minutes.
