# The leader should be the root

The first design was [taken out again](what-was-taken-out.md). [The second](#the-second-design) is in the product.

All figures are simulated, one run each.

## The problem

`dark-hubs` had a `delay_p99` of 5.3 s at d614c6e3, and 11.9 s at b400a554. All of the slowest hundredth were the first reads of three newcomers, who join while no fast site is up.

We traced every message in a form of the scenario that lasts 50 minutes. A newcomer caught up in 50 ms. All the rest was its wait for two decisions: its ticket, and then its admission.
The voter that had won the election after the hubs failed was a child of the root, and each hop takes 0.7 s.

| Hops | Leader at the root | Leader beneath it |
|---|--:|--:|
| The invitation reaches the leader, from the root | 0 | 1 |
| Two other voters answer | 2 | 4 |
| The newcomer's host reads of the ticket | 1 | 2 |
| Its request reaches the leader | 1 | 2 |
| Two other voters answer | 2 | 4 |
| The host reads of the admission | 1 | 2 |
| In all | 7, or 4.9 s | 15, or 10.5 s |

The election's code had not changed. Who wins it depends on who finds a quorum first, while the tree is forming again, and the winner then led for ever. So we take it that d614c6e3 was lucky: with seed 7 it had 8.3 s.

## Options

| Option | |
|---|---|
| The inviter sponsors the newcomer, right behind its ticket | A peer has one batch before the council at a time, so it saves two hops of fifteen. Not built. |
| The inviter vouches while its ticket is before the council | Two places would [keep count of one ticket](reading-before-admission.md). Not built. |
| The root stands first in an election | The election is over before the tree has its root, and the root changes later too. Not built. |
| **A root that has long been better placed stands against the leader** | Chosen. It also speeds every claim and removal. |

It is an ordinary election, with its pre-vote, so it adds no rule for safety. A new leader removes nobody for ten minutes, so the root waits fifteen. One that keeps failing never gets there.
With three voters the root alone makes the leader's majority, and between hubs a hop is short, so it does neither there.

The short form went from 10.9 s to 5.3 s, which is what d614c6e3 takes for it. The whole scenario takes 5.4 s, and passes.

## Wrong guesses

- **That vouching had slowed the admission.** It was the only new step on that way. But its question is answered within 1.5 s, and holds nothing up.
- **That the council took the three admissions one at a time.** They were 1.3 s apart, but only because their requests had come so.

## The second design

At b07357ca `dark-hubs` took 18.5 s. We traced every proposal and decision in a form that lasts an hour (`scenarios/dark-hour.toml`). There were two causes.

- **The leader was beneath the root,** as above: 11 s. When the hubs fail, the new root is often no voter. It gets a seat a minute later, its confirmation deposes the leader, and the first in the ledger's order wins again.
- **The admissions themselves moved seats.** Seats are spread over fifths of the members, and the edges of those move with each newcomer. A voter is the first of its fifth, so one admission can push it into the
  fifth before. The leader then gave up its own seat 0.4 s after the second admission, and nobody led for 7 s. Three more changes and two more elections followed within 70 s.
  If the third newcomer's request came in that gap, it waited 19 s. So the step from 11.9 to 18.5 s was a change of luck, and not of the council's code: the old code takes either, by the seed.

| Change | |
|---|---|
| A voter at the root's site stands first | It costs no election, and is enough for this scenario. The first design dismissed it, but the root's own confirmation brings an election at just the right time. |
| That site gets a seat, and stands against a leader elsewhere, after 15 minutes | For a root that changes while the leader stays. It needs no threshold of speed: between hubs it gains little, and costs as little. |
| A voter keeps its seat while it is three quarters of a fifth from the next | The fleet must grow by a third before a seat moves for that. With half a fifth, a fleet of 15 kept two founders that were only two places apart. |
| The inviter sponsors the newcomer behind its ticket | Still not built. It would save two hops of seven, but only where a newcomer starts before its ticket is decided, as in the lab. |

| `delay_p99` of `dark-hour`, by seed | 301 | 1 | 2 | 3 | 4 |
|---|--:|--:|--:|--:|--:|
| Before | 11.0 | 11.2 | 11.0 | 11.1 | 19.1 |
| After | 5.5 | 6.4 | 5.5 | 6.3 | 5.5 |

With two hubs, 20 stations of one peer and five newcomers, two seeds went from 18.2 and 17.9 s to 11.6 and 11.2. That is not traced. So many sites need a second layer, which would double the hops.

The whole of `dark-hubs` takes 6.5 s, and its newcomers 5.4. All of its slowest hundredth is now the hubs' own return after ten hours, 4.9 s at the median and 7.5 at most, which is not traced.

**What is left** of a join is the floor of seven hops, 4.9 s, and half a second of sending. A lost packet on the way adds a round trip.
