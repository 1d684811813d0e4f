# More edits than the processors can take

On 120 one-core machines the fleet held 15,000 edits/s and collapsed above that, and a peer reached 389 MiB. We looked for
an unbounded queue in replication. It has none: a link that cannot keep up turns changes into owed documents. Each figure
here is from one run, of real processes.

## What we found

A profile of the heap of a starved peer put half of it in messages waiting for the peer's **own client**.

1. **The runtime lets a task send 128 messages before it yields**, and one turn of a busy engine makes thousands. So a client
   fell behind however fast it read. The socket's writer now runs until the socket is full.
2. **That queue was bounded by its text**, at 64 MiB, and took far more. It now counts each message's overhead too.
3. **A client that lagged made each of its edits dearer.** Carrying an edit over 2,048 unseen keystrokes was quadratic in
   them, and is now quadratic in runs of typing. Each `watch` weighed every view in memory. And when the client was cut off
   and retried, each retry read a bundle of up to 100,000 receipts, which kept peers busy for eight minutes.
4. **The lab had the same disease.** Its user went through all its unanswered edits at every message, took nearly six of
   eight cores, and so stopped reading.

32 peers on eight cores, asked for 60,000 edits/s for a minute, with three minutes to settle:

| | Before | 1 and 2 | and 4 | and 3 |
|---|--:|--:|--:|--:|
| Edits saved | 332,690 | 289,601 | 1,745,427 | 1,850,796 |
| Largest peer, resident MiB | 266 | 196 | 297 | 243 |
| Caught up by the end | no | no | no | yes: `all_p99` 109 s |

The last still fails, but only because every peer cut its client off, 64 MiB behind. Each client was typing 1,900 edits a
second. With 150 peers and 20,000 edits/s for a minute, the run passes both before and after 1 and 2, at 104 and 105 MiB.
So our first reproduction was too mild to show anything.

## A slow peer looked dead

[The three days at 16 edits/s](many-hosts.md#the-highest-rate) collapsed at a rate that had held for 30 s. We reproduced that in five
minutes: 36 peers at twelve sites on **three cores**, on a 150-fold clock, at 32 edits/s for nine hours, with one peer silent for six. On six
cores it held, and on four it fell behind twice and recovered.

The profile, on four cores, was flat, with no function of ours over 3%. The counters told more. Peers changed parent a dozen times a real second
*from the start*, before there were markers or transfers to speak of. A wait for the processor of 20 ms is 3 s on that clock, which is a failed link.
Each stall turned live changes into owed documents, dropped the council's messages, and sent the neighbours knocking. Each move began a new feed
from the last checkpoint held, so whatever had been folded since came as a base.

| Option | |
|---|---|
| Not counting one's own stall as the other's silence | Packets already carry the kernel's time of arrival. The harm is done by the *other* end's stall, which this cannot see. |
| Growing more patient with each move or stall | It needs no new message. But it cannot tell a slow peer from a bad link, so it would slow failover just when links keep failing. Not built. |
| Keeping transfers across a move, and sharing them among children | It makes a move cheaper, but leaves the stalls, the lost votes and the elections. Not built. |
| **Each peer measures how late it runs, and says so** | Chosen (ce5d0a7). [Both ends wait that much longer](../docs/network.md#sessions). A sound peer's lag is zero, so nothing changes for it. |

| 36 peers on three cores | Before, 55a3913 | After, 0ea0071 |
|---|--:|--:|
| Changes of parent | 8,737 | 6 |
| Stalls | 23,180 | 213 |
| Bases installed | 5,898 | 14 |
| Elections won, and checkpoints made | 65, 471 | 2, 1,019 |
| Cleanup resumed | only when the edits ended | at the removal |
| `all_p99`, on that clock | 42 min | 91 s |
| Bytes an edit | 22.3 | 16.9 |

The second column also has [shorter journals](short-entries.md). An earlier build without them made 3 changes of parent, and had 101 s.
With a partition, an outage and both hubs losing power, at 24 edits/s, moves fell from 5,891 to 88, and `all_p99` from 80 to 19 min.
[The full three days then passed at 16](runs-at-scale.md#three-days-on-120-machines). In the simulator `peak-short` has 2.3 s before and after,
and the network's failover times are the same to the hundredth of a second with the lag and without.

**The council had the same fault.** With the links holding, a harsher run went on holding elections, and at one time made 2 checkpoints where 75 were
due. Voters gave their leader 10 s to answer, and now add three lags (6c154d6). We have a test of that, but did not repeat the run.

### Wrong guesses

- **That it took a day's markers.** They made each move dearer, but the moves were there without them.
- **That a slow parent is worth leaving for any quick one.** At a lag of 2 s, two sites left a hub for a station with a thin link, and four peers
  were behind for over a minute. It now takes 4 s.
- **That nobody should move to a slow hub.** In a fleet where all are slow, a hub that had lost power would never have got its children back.
  Offers now carry the lag, and it is compared with the parent's (d8a9be9).
- **That uniformly slow turns would do for a test.** It passed without the cure, since the estimate of the round trip learns those. It takes rare,
  long stalls: 6,209 moves in half an hour without the cure, and none with it.

## Where the memory goes

We gave 50 peers syncs of 100 ms on average, with a rare one of 2 s, and 4,000 edits/s for 90 s. Nearly all fell behind, because
[a link got one piece a turn](long-turns.md). We sampled the hub's heap at its peak, at 55a3913:

| Of 47 MiB, with 24 sites | MiB |
|---|--:|
| The holes in each child's version, one for each burst of typing that it is owed | 19 |
| Open documents and their histories | 10 |
| The links' coders | 8 |
| Unflushed writes | 2 |

So the growth is the holes: some 8 kB a second for each child that is behind. We cured the backlog and not its cost. That run's `all_p99` fell from
77 to 31 s, and its largest peer from 68 to 56 MiB, though `delay_p99` went from 7.0 to 7.8 s. A pacer that made up for turns of 500 ms, and not 300,
gave 15 s. It was not committed, and the 31 s had the two bad moves above, so we cannot say that it is better.

**The one hub that grows** in the three days is that of the absent vessel. Its heap was 55 MiB while it held that silent link, against 20 to 25 for
the others, and 22 for the rest of the day once a power loss had made it forget the link. Each owed document keeps the checkpoint at which it became owed,
and a cut of 600 streams takes 24 kB. Quiet documents become owed one at a time, so the link would keep over a thousand cuts, and no more once all
are owed. That fits the size and the shape, but is arithmetic and not a profile.

## The relay starves first

Past its limit, `headroom-steps` was [far worse](the-target.md#headroom) at f29053ab than at d614c6e3. We held 40 real peers at eight sites to two cores, on fast links, with 1,000 documents. They had 1,000 edits/s for 20 s, then 2,500 for 30 s and 5,000 for 30 s.

Every peer gets an equal share of the processors, and an ordinary one makes do with less by taking fewer, larger turns. The root cannot: 55% of its time went on coding each change for each of its seven children.
Its traffic came in lumps some twelve seconds apart, and the whole fleet waited for it. So **the limit is a relay's cost against an equal share**, long before the sum of all the work is. Its links now [share one coder](one-coder-for-a-hub.md#the-second-design).

Two more costs grew with the backlog at b400a554. Before each edit an author went through all its pending seals, and those pile up while checkpoints are late. That was about a sixth of all peers' time, and the edits of one turn now share a pass.
And authors who are behind publish seals: that run took 6.8 bytes an edit, where d614c6e3 took 4.0. That is still so.

| One run each | d614c6e3 | d614c6e3 | b400a554 | With both changes |
|---|--:|--:|--:|--:|
| Cores that the peers got under load | 1.4 | 1.9 | 1.5 | 1.2 |
| `all_p99` | 54 s | 34 s | 82 s | 49 s |
| `save_p99` | 1.7 s | 6.3 s | 38 s | 38 s |
| Time to settle | 100 s | 150 s | 100 s | 150 s |
| Verdict | passed | passed | markers left | passed |

Other work took a different share of the cores in each, so these rank nothing closely. The fleet recovers. But **saves are still far slower than d614c6e3's under overload**, and we have not found why. `headroom-steps` [still fails](the-target.md#still-4000-edits-a-second).

## What is not cured

- **Among slow peers, a real failure is noticed late.** In the run with a partition, the median edit that had to find another way took 6.2 min of that
  clock, where it had taken 84 s. That is the price.
- **Beyond what the processors can do, the backlog still grows.** With the same faults at 48 edits/s, the 36 peers kept their tree, but most were
  behind for the last three hours, and 40,152 edits were never saved. They caught up once the edits ended, and passed. A third of the time then
  went on their own users' edits: carrying them over what a lagging client had not seen, and building views again.
- **Cleanup waits for the slowest member**, which counts as in contact. So `memory_multiple` fails on a busy document: 24 and
  228 in [two runs](runs-at-scale.md#headroom), which have not been repeated. The markers go once the fleet has caught up.
- **Both kinds of memory above.** A silent link could keep one old checkpoint for all that it owes, and so at most one cut.
- **A hub codes each change again for each child that is behind**, and a transfer still begins again after a move.
- One link was dropped for garbage as a partition healed, in one run of twelve. We think that it named a checkpoint older than the eight that a link remembers.

Only slowing authors down would bound the backlog. That [was built later](back-pressure.md), and the figures above are from before it.

## A limit of the lab

Its last look holds a text against `GET /v1/holdings`, which leaves out a document's base when that has come ahead of the
rest. A run that ends with peers still catching up has failed anyway. It also lists wrong texts and missing anchors, as one of
ours did, and those lines then prove nothing either way.
