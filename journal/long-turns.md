# Why sites that fell behind stayed behind

All figures are **real**: 600 processes on 20 cores and one disk of a shared machine, one run each.

## The problem

In [the peak's surge](one-disk-for-600.md#what-is-left), most sites fell behind and then paid off three documents a second, on links that
stood at full rate and half empty. We ran the first 28 minutes again at 55a3913, and watched the hubs. `delay_p99` was 9 to 11 s in
the surge, 78 gateways were behind at once, and a hub grew from 60 to 124 MiB. (Two of the hubs were being traced, which made them slower.
The third recovered when the surge ended, and they did not.)

There were three causes.

**A link got one piece a turn.** It had room only while less than a packet was queued, and its pacer kept 100 ms of credit, or 64 kB for a
hub's whole uplink. That is ample if the peer comes round again in a millisecond, as it does in the simulator. A hub's turn took 150 to 500 ms,
between its sync and coding each change for 39 children. So the live changes used up each turn's allowance, and the backlog got nothing.

**The lab stalled one hub.** The library that emulates a power cut had one lock for all of a process's files. So while a flush was being
synced, the peer could not append to its log, for up to 5.3 s, which is just what the second log is there to prevent. Only peers that are to lose
power carry that library, but in `peak.toml` one of them is a hub. Its 29 sites left it, fell behind, came back, and left again.

**The disk was full of bytes**, at about 340 MB/s. [That has its own story](short-entries.md).

## Options

1. **Sync on another thread**, and go on sending meanwhile. It does nothing for the time spent coding, and the peer would no longer be a plain
   function of its inputs. Not built.
2. **Pass changes on before they are synced.** It would take four of six syncs out of an edit's way. But an acknowledgement would no longer mean
   that a neighbour has the edit on disk, and we tell users how far each edit has got. Not built.
3. **Give each link a turn's worth.** The peer measures its own turns. Room, credit and window grow by that much, up to 300 ms, and the queue that
   this makes on the link is not taken for congestion. With instant turns nothing changes.

We built the third (9d3b3cc), gave each file its own lock (761e01c), and let a site's peers get what they do not have open every 250 ms, and
not every 100, which spares syncs (d1a2c47). Then four minutes at 4,000 edits a second, with four ships returning and a hub losing power, passed:
`delay_p99` 3.8 s, and 76 MiB. No more than four gateways were ever behind, though the disk was as full as before and we were building on the same cores.
We did not measure the three changes apart.

## Wrong guesses

- **That the three documents a second were bases**, sent because the hub had folded what its children lacked. The profile showed replays, and a
  hub that was idle half the time.
- **That the disk was short of operations.** It did 34,000 a second at one moment and 20,000 at another, at the same megabytes. Most of our ideas
  for the flush saved operations.
- **That the 157 MiB was a leak.** It came with the backlog, and without one no hub passed 76 MiB.
