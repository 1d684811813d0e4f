# What a hub keeps

Three things made memory grow with the fleet or with its history. Each figure is from one run.

## Connections that were never forgotten

In the first three days on 120 machines, a hub's resident memory rose for two days to 122 MiB, and did not fall when the
edits stopped. We suspected the allocator, QUIC's buffers, or the links' coders.

A hub with 26 sites on a fast clock did not show it: its heap stayed at 9 MB, and resident memory followed the heap. So it
was not the allocator. With three hubs and 75 sites, every hub soon had connections to all 77 other peers, and **a ship
had 74**. A peer whose link stalls knocks at others, each knock opens a connection, and a profile of the heap put one at
about 65 kB. They were meant to go after a week's silence, but that was only tested when something happened to a
connection, and nothing does to an idle one. At 600 members that is some 40 MB.

| Option | |
|---|---|
| Close any connection that is idle for some minutes | A small fleet would pay handshakes to save a few hundred kilobytes. |
| Judge by when it was last heard from | That drops the link that is out, which is the one that must resume at once. |
| **Keep 16 of those that carried nothing either way from one sweep to the next** | Chosen. Sweeps are five minutes apart, and a laptop that wakes from a night's sleep has missed only one. |

A peer that knocks on a forgotten connection gets a reset and dials again, as after a restart.

**That was not all of it.** In [the next three days](runs-at-scale.md#three-days-on-120-machines), at twice the load, the largest
hub still grew to about 90 MiB in the first day, and its peak was the same 122, while the fleet was split. It then stayed level,
where it had gone on rising. Two other hubs had 18 to 26 MB of heap, with 220 to 410 connections under load. Those are in use:
ships stall every few real seconds on that clock, and each time their peers knock. The largest is the hub of
the absent vessel: [a later run shows why](overload.md#where-the-memory-goes).

## Half a megabyte a link

`thousand.toml` with 200 documents failed in the simulator, with a `memory_multiple` of 11.5. Its eight hubs had 125 links
each. Most of a link is the [coder's picture](link-coding.md) of who is typing what, once for each direction.

| Option | |
|---|---|
| Tables that start small and grow | It would pass a six-minute run, and gain nothing on a link that lasts a day. Not built. |
| One coder for all of a hub's children | It would save the processor too. But a child that stalls needs its own, and could only rejoin by being sent the shared one. Not built. |
| **A hub for every 32 sites, if there are so many fast ones** | Chosen. It adds no hop, and changes nothing under 288 sites. |

That run now passes, with a multiple of 0.15 and 35.6 MiB on the largest peer. **A link costs nearly what it did**: we only
took away a scratch buffer and some slack. So 1,000 sites with four fast ones would still take over 100 MiB on each.

## Claims, and holes

Claims are kept for ever, because a disk of any age may come back and must learn what has died. A vessel's claim has a range
for each burst of typing, which took 16 bytes. The ledger now keeps each claim as it travels, under 2 bytes a range, and
unpacks it when asked: once when it is read, and again only when something dies or is claimed. Folding old claims into one
would bound them, but a claim's index decides whom it concerns, and we did not want to touch that rule for a few kilobytes.

While that vessel's edits come in, each opens or closes a hole in a sorted list, and moved half of it. The list is now cut
into pages when that would move thousands of ranges. Readers that need one slice get a joined copy, so none of them changed.
One stream's bursts of 20 edits, arriving by document, the better of two runs:

| Bursts | 10,000 | 100,000 | 400,000 |
|---|--:|--:|--:|
| One list | 20 ms | 520 ms | 5.3 s |
| Pages of 128 | 28 ms | 400 ms | 2.0 s |
| Pages of 512 | 28 ms | 373 ms | 1.5 s |
| **Pages of 2,048** | 15 ms | 279 ms | 1.3 s |

**A wrong guess:** that small pages would be best. Moving a few kilobytes is cheaper than a second search.
