# A slow disk passed for a slow link

## The problem

peak-short gave a `delay_p99` of a few seconds in the simulator, and 70 and 77 s on 600 real processes. Most of the slow
pairs had no trouble at either end. After the load had stopped, the fleet went on catching up for 90 s at about 70 kbit/s
a site, on links of 352. `GET /v1/fleet` on the four hubs, a minute later, showed why: 78 of their 120 links were at 10 kbit/s, the least
that a session will go down to, and four were at full rate.

A session slows down when its round trip grows, because that means a queue. In the simulator a commit takes no time on
the peer's clock. On a real machine the peer's one thread may wait seconds for its disk, or for a core, and that wait got
into the round trip twice:

- a packet that lay in the socket's buffer was stamped when it was read, not when it came;
- a packet, and the "held for" in its acknowledgement, was stamped before the commit that it then waited for.

One bad round can cut the rate to a sixteenth, and it comes back by an eighth each round trip.

## Options

1. **Recover faster, or tolerate more.** That would trade away what the pace is for, on links that really are shared.
2. **Commit on another thread.** It cures the stall itself, but not a wait for a core, and the peer would no longer be a
   plain function of its inputs.
3. **Tell the protocol the true times.** The kernel stamps each datagram (`SO_TIMESTAMP`), and `Peer::poll_by` reads the
   clock again after the commit. Nothing changes in the simulator.

We built the third. In the next run, looked at during the surge and after it, every hub's links were at full rate.

## What it did not cure

| peak-short, 600 real processes, crowded machine | Before | After |
|---|--:|--:|
| `delay_p50` | 2.2 s | 1.5 s |
| `delay_p99` | 77.5 s | 59.9 s |
| `all_p99` | 2.7 min | 97 s |
| Backlog cleared, after the load ends at 240 s | at about 335 s | at about 285 s |

These are single runs, on a machine whose other work differed between them. In the surge the peers got 4 cores between
them in the first and 7 to 10 in the second, with hundreds waiting to run, and a hub gets no more turns than a leaf. So the
remaining minute says little about laptops that each have their own processor. `baseline.md` has what we know of that.

## Wrong guesses

- That growing the log made each sync slow. Writing into space that was zeroed beforehand gave 1.2 ms against 1.6 ms at
  the median, and 37 against 49 ms at the 99th percentile, on ext4 without a journal. We left the log as it was,
  [until 600 shared the disk](one-disk-for-600.md#the-log).
- That a median save of 138 ms was a timer somewhere. Traced, a save took 1 to 3 ms. Over half of the edits are made in
  or after the surge, when every process was queueing for a core.

## Where a peer's time goes

At 1,000 edits/s a leaf uses about 1% of a core and a hub about 10%. In a profile of the surge, nothing stands out but
looking streams up in versions, at 17%, which is cache misses: 600 processes take turns on 32 cores. When the fleet falls
quiet each peer rewrites nearly every document, about 70 MB, and 600 doing so on one disk take 50 to 110 s. So on a
crowded machine, markers can outlast a `settle` of two minutes.
