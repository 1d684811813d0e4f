# Who sits on the council

All figures are simulated.

## The problem

The voters were the five fastest sites. In `dark-hubs.toml` four of those lose power together for ten hours, and a removed
vessel that comes home meanwhile stays unseen for 8.6 hours among healthy peers. Ordinary habits stopped the council too. Five
laptops that were shut one after another left a council of the last two. A named voter that was replaced left its seat empty.

## One cause

The roster knows only sites, link rates, and the order of joining. We thought first of kinds of link, with two seats for each.
But four hubs at 10, 20, 50 and 100 Mbit/s are four kinds, and a fleet in which nobody has set a rate is one. So there are no
kinds: the members are sorted by speed and then by number, and each fifth gets a seat. Any run of that list which is small can
then go dark, be it the fastest sites, the slowest, or a group that was enrolled together.

`delay_p99` while a removed vessel returns, in three-hour variants of `dark-hubs.toml`:

| What is dark for two hours | Fastest first | Spread |
|---|--:|--:|
| (`dark-hubs.toml` itself, for ten) | 8.6 h | 9 s |
| Four hubs and two of nine stations | 97 min | 12 s |
| Four hubs of five peers each | 96 min | 11 s |
| Three hubs and four sites of middling speed | 96 min | 11 s |
| The first four sites, all links alike | 97 min | 9 s |
| Four hubs with most of the peers | 94 min | 11 s |
| Four hubs, of eight sites | 93 min | 11 s |
| Five of nine stations | 5 s | 6 s |

The fifth and sixth variant failed at first, because we called a link fast if it beat most *members'*. It is sites that fail, and the
removed ship is one of them.

The cost on `peak-short.toml`, with the seats spread from the first second and the leader's site losing power in the surge:

| Seats at the four bases | `delay_p99`, two seeds | Bytes per edit |
|---|--:|--:|
| Four, as before | 2.22 s, 2.10 s | 3.446, 3.468 |
| Two | 2.22 s, 2.08 s | 3.453, 3.464 |
| One | 2.25 s, 2.12 s | 3.456, 3.477 |

We took one. It may cost a hundredth, when the next leader is on a thin link, but it leaves a seat to spare when the fast sites go.
`sleepy.toml`, where every camp is off at night, stays at
hours (4.9 before, 4.6 after): no choice of five laptops is awake in every morning.

## Who stays on

1. **The leader watches.** It sees ships come and go, so we kept that. But a leader that is shut at night sees no night.
2. **The ledger remembers who was dropped.** Laptops that are shut together take the quorum with them, and nothing is recorded.
3. **Each peer says how long it has run.** One small message for each leader and hour. Chosen.

**Our first spread made things worse.** It seated slow sites from the founding on, with no evidence about them. In a fleet like
`worn.toml`, where laptops restart every few seconds, three of them held a majority, never finished confirming, and the council
made two checkpoints in ten minutes. Nothing can mend a council from outside, so a seat must be earned before it is given. Now
spreading applies only to peers that have run for five minutes. The price is that a fleet's first minutes are as before.

That made voters lose their seats to peers that had started in the same second and whose word came first. So a voter counts three
minutes ahead.

The fuzzer then found a leader that seated a voter, judged another overdue by a stale table, unseated the first, and was deposed by
that one's confirmation, every 17 s and with no checkpoint in between. A leader that is new, or has its quorum back, now
judges nobody before its first poll. The second half of that we saw only when the seed became a script.

## Nights

Never shrinking would have been simplest, but a council of three with one away stops at the next restart, and one of five with two
away does too. Even sizes have the majority of the odd size above, and need one witness fewer. So five go to four and three to two
at once, as before, and four go to three only after three days.

## `chmod`

The birthmark used the inode's change time, because that is what shows a copy that overwrites files in place. We could have left it
and added a command to vouch for a disk. But `restore-council` already is that command, and a fleet should not need one after
`chmod`. A clean stop now notes when each file was made and last written, in a file that an old copy cannot stand in for. Only after
a crash does the change time still count.

## Why 100,000 seeds and 340 outside runs missed all this

Both checked that the fleet comes to rest *once every peer is back*. A council that depends on one laptop, or on four hubs, passes
that. Neither ever asked whether it could decide with someone still away.

- No run had a night, or lasted long enough for a second laptop to die after the policy had removed a first.
- Every simulated peer is an operator, so none was ever the only one and removed.
- No name was used twice, and nothing touched a folder but to copy it.
- The simulator's contacts kept everyone that a peer had met, and the daemon's only the members.
- Restoring was tried only after the survivors had caught up, so no peer had read further. `reach` was not checked in the simulator.
- The scenarios lost one fast site at a time, or had none.
