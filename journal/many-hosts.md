# A real run on many hosts

On one machine the lab's threads shared the checker's records in memory, one emulator carried every packet, and an
author's thread told a receiver's thread what to await. None of that survives a network that is really partitioned, or a
runner that really loses power. These are the choices that replaced it. Only the clock's scale was tried several ways;
the rest were decided on paper.

## One path, not two

A second runner beside the first would have been quicker to write, and its figures would have been nearly the same
figures. Instead each host writes down the calls that it would have made to the checker, and the merge makes them. A run
on one machine is the case of one host, so `make test` exercises the record in every real run.

The record is also all that a runner needs to resume: how many edits it has numbered, how many cues it has obeyed, how
far it has read each witness file, and which pairs it awaits.

## Keeping the record small

A peer witnesses the whole cut twice for each checkpoint. With 600 streams and a checkpoint every 30 s, that is on the
order of 100 MB a peer for three days. But the checker needs each cut only once, unless peers differ. So a host writes a
cut or a roster when its hash is new, as a difference from the one before, and a discard only if it is the host's first
or had no leave. A host's record of `peak-short` is 0.9 MB, and 120 of them are merged and checked in 4 s.

## Timing an edit on another host

| | Why not |
|---|---|
| The receiver logs every change to its open documents | Previews and snapshots carry no ids, and closed documents send nothing, so there would be no `all_p99`. |
| The receiver polls its holdings | It is coarse, it loads the peer, and holding is not showing. |
| **The author's host sends the ids of each sampled pair** | Chosen: the definition stays exactly what it was. |

**A wrong guess:** that those ids would always arrive before the edit. In the first `peak-short` on 120 machines, three
machines had no route to some others for minutes. Their letters came late, were answered at once, and counted as delays
of up to 4 min with "no trouble at either end". A letter that takes over 2 s is now dropped and counted. That depends
on the post alone, and not on when the edit shows.

## Clocks

The rule "no marker goes before every member has acknowledged" compares times from different hosts. Machines were up to
86 ms apart, which at 150 times real speed is 13 s. A tolerance that large would have blinded the check. So every packet
between hosts carries the time, and the merge halves the difference between the quickest packets each way.

**A wrong guess:** that one skew for each host would do. The full `three-days.toml` failed that way, on one line:
`station.68.0` was said to discard 6 s too soon, before `station.69.0` had acknowledged. The records have each slice's
quickest packets, and those showed the second host's clock gaining 68 ms over the run. At that moment it was 126 ms ahead
of the first, so the acknowledgement had come 7 s *before* the discard. The merge now compares clocks in every slice,
which left at most 0.9 ms of doubt. The run was not repeated: the same records pass, and the check has no tolerance.

**A false alarm:** the first rehearsal said that a marker went before a destroyed peer had acknowledged. The peer had; its
seat reads the witness file only every 2 s, and died first. The loopback test had passed by luck. The merge now reads the
rest of a destroyed host's witness files.

## How fast the clock can run

We guessed that the edit rate would be the limit, and planned three days in 16 minutes. The limit is the hubs' packets.
While anyone types, a hub sends each of its 30 sites a batch every 200 ms, whether it holds one edit or a thousand. At 150
times real speed that is up to 22,000 packets a second, and each also passes the emulator and the machines' tunnel.

These are `three-days.toml` cut to 11 or 12 hours, one run each:

| Hosts | Scale | Edits/s | Hubs' machines | What happened |
|--:|--:|--:|---|---|
| 6 | 300 | 5 | 1 core, 99% busy | **Failed.** The vessel had 822 of its 1,071 documents still to fetch when the run ended, 36 real seconds after its return. `memory_multiple` was 7.8. |
| 120 | 150 | 5 | 1 core, 100% busy | **Failed** its `reanchored` bound: the vessel was never removed. Every text was right. A hub's own peer got under 8% of the core, and median delay was 36 s. |
| 118 | 150 | 3 | 4 cores, about 80% busy | Passed. Median delay was 4.5 s, and the vessel was home in 46 real seconds. |

So the four hubs got four cores. A fast clock makes a machine that much slower: five peers on one core at 150 have 1/750
of a core each. Such runs test the rules under days of history, and their delays mean nothing.

They did show one weakness, since cured. A peer that was far too slow looked to its neighbours like a failed link. They probed it, which
doubled the packets in the second run, and the council could not get a removal agreed. Nothing was lost.

## The highest rate

The first full run had 3 edits/s. To find more, we stepped the rate up every 30 real seconds, on 120 machines at 150 times
real speed, with no faults:

| Edits/s | 8 | 16 | 32 | 64 | 125 and 250 |
|---|--:|--:|--:|--:|--:|
| `all_p99` in the slices that we read, on the scenario's clock | 12 to 16 s | 15 to 39 s | 38 s, rising to 9 min | hours | hours |
| The busiest machine's processor | 95% | 99% | 100% | 100% | 100% |

**A wrong guess:** that a rate which holds for 30 s would hold for three days. At 16, cleanup never resumed after the silent
peer was removed at hour 25. By then the busy documents had a day's markers, so every peer that fell behind needed a costly
net change, which made others look dead, whose neighbours moved and began again. One hub counted 28,552 resets, and one
station's peers had each changed parent over 600 times. We stopped it at hour 39, so we do not know whether it would have
recovered once the edits ended. We blamed the markers, but [the moves came first](overload.md#a-slow-peer-looked-dead).

The same scenario and faults then passed at 6. Once slow peers said so, **it passed at 16** (ce6d982), which is the rate that the file now
has. Cleanup resumed within an hour of the removal, and the hub that we watched had counted at most 39 resets an hour. The machines were
others, and the journals and the pacing had changed too, so that run alone does not tell their shares. The median machine was 76% busy, and
we have not tried a higher rate.
