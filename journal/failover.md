# Finding a dead parent, and the shape of the tree

All figures are simulated. Those of single links and failovers come from `crates/protocol/tests/network`.

## How soon, at what cost

At peak a dead gateway or hub should be replaced in about 3 s, and an idle site may spend 5 MB a day. One fixed keepalive
cannot do both, so the silence that a peer puts up with follows the traffic: four ordinary gaps between packets, up to a
ceiling. The ceiling is then only about idle fleets.

600 peers; a hub with 29 sites under it loses power; time until all are one tree again, median and worst of five seeds. The
cost is the dearest site's over six idle hours with `peak.toml`'s stalls, with every packet counted twice in case QUIC
acknowledges each. (The daemon has since got that down to almost none, so the true cost is about half.)

| Ceiling | At peak | Idle | MB a day |
|--:|--:|--:|--:|
| 2 s | 3.2 s, 3.6 s | 6.1 s, 6.9 s | 19.8 |
| 10 s | 3.1 s, 3.5 s | 15.8 s, 16.2 s | 6.4 |
| **25 s** | 3.0 s, 3.1 s | 26.5 s, 30.5 s | 4.0 |
| 60 s | 3.0 s, 3.1 s | 63.1 s, 65.3 s | 2.8 |

25 s fits the budget with slack, and is short enough for most NATs. These are one constant, `KEEPALIVE`.

The 3 s are 0.4 for the last packet to arrive, 0.8 of silence, and two round trips of 0.8: a knock and a join. At first the
old parent's grace came between those two, and it took 3.9 s. Now the join is the grace, since its welcome is turned down if
the parent has answered meanwhile. Joining the spare without a knock would save another round trip. We did not build that: a
hub whose disk held it up for 1.6 s would lose all its children. [Later we did](an-early-join.md), with the spare as a second witness.

## Probing a link that is out

From the link coming back until a ship has a message sent since, after 30 s out; median of 50.

| A probe every | 1 s | 500 ms | **200 ms** | 100 ms |
|---|--:|--:|--:|--:|
| | 1.58 s | 1.24 s | 1.10 s | 1.00 s |

The floor is the round trip, 0.8 s, since the parent must hear before it sends. At 200 ms the probes are as frequent as the
traffic that they replace.

## With no fast site

The fixed number of children chosen here has since given way to [a tree that fits the load](fitting-the-tree.md).

`no-hubs.toml` with one peer a site and 400 documents, without the kill and the pause; one run each. The target is
`steady_p99` within 15 s, and the goal 6 s.

| Children a relay | Deputy | `delay_p50` | `steady_p99` | `delay_p99` |
|--:|---|--:|--:|--:|
| 8 | no | 3.8 s | 10.3 s | 13.4 s |
| 11 | no | 3.2 s | 11.7 s | 19.1 s |
| 16 | no | 3.1 s | 9.3 s | 22.6 s |
| **6** | yes | 3.9 s | 7.7 s | 13.2 s |
| 8 | yes | 3.8 s | 8.3 s | 14.5 s |
| 12 | yes | 3.2 s | 9.9 s | 20.2 s |

We guessed that depth would decide, since each hop is 0.8 s, and so that 11 children, the fewest that fit 120 sites in two
layers, would win. That holds for the median only. The tail is relays that stall, and a relay with more children has less of its
uplink for whoever is catching up.

When the root failed, its children all turned to the next site, which was full with its own. So that site, the **deputy**, now
takes no children: replacing the root went from 6.1 s to 4.8 s.

### Why the goal is missed

We went back and listed every steady pair by when it was saved. This is the same small fleet at about 4e611e9,
with the kill. "Wide" gives the root 12 children and each relay 10, so that the longest path is four hops and not six. It is `FAN_OUT`
changed by hand, and was not committed.

| `steady_p99`, and the share over 6 s | Six children | Wide |
|---|--:|--:|
| The whole run | **8.6 s**, 2.6% | 11.4 s, 2.8% |
| Minutes 3 to 14, in which 18 sites fail and return | 14.5 s, 5.6% | 19.1 s, 7.1% |
| The rest | 6.4 s, 1.3% | 6.0 s, 1.0% |
| The rest, without the root's loss and return | 6.0 s, 1.0% | 5.4 s, 0.8% |

Stalls at either end are not the cause, as we had half expected: they are a third of a percent. Nearly all slow pairs pass a relay
that has failed. The scenario's outage takes the first eight stations, and the plan makes relays of just those. In the wide tree that
is eight of eleven. A trace showed the first orphans placed within 4 s, and the last after 27 s, since each knows only four sites, and
those were gone or full. Once placed, a child was fresh in a round trip, for 4 kB.

So the limit is the last two rows. **Away from the scripted failures, the relays' own stalls still leave six children at 6.0 s**, because a
failover takes 4.5 s and a path 4. A quicker search for orphans might gain a second or two, but not the goal, and we did not build it.
The goal takes a second feed that is always running, so that no stall is waited for. That doubles the bytes on every metered link.

## Trees that would not merge

The fuzzer found two cases that the network's own random tests could not, because there every peer has the same roster.

- Peers that had been removed, and had not heard, were a majority of their old roster, so no other tree looked better. Offers
  now carry the roster's epoch, and a newer one that disowns the caller always wins.
- A peer with most of the fleet beneath it leaves a parent that the plan puts below it. With an old roster it did so the moment
  it had joined, before the ledger could cross, a thousand times over. It now stays for a minute.

The network's own test found a third, in one history of 29,500 (seed 7589). The only way between two trees was a peer with no
address, which knocked every few minutes, and the single knock back was lost nearly every time on a 35 kbit/s link that was
overflowing. A caller from a better tree is now called back for 15 s, and probes on very thin links are spaced out.
