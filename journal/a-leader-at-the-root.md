# The leader should be the root

**This was [taken out again](what-was-taken-out.md).**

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
