# Judging real processes from outside

## Links without privileges

The kernel's own queueing needs root, and some kernels lack it. So links are emulated in user space, by the model that
the simulator uses. A proxy for each *pair* of peers would need 360,000 sockets. One socket for each *peer* is enough: the
emulator knows the sender by its source address, and delivers from the sender's own front.

`cargo run --release -p driftline-links --example flood -- RATE THREADS`, with 600 peers and packets of 400 bytes:

| Packets/s | Threads | Shortest sleep | Cores used | 99% are late by less than |
|--:|--:|---|--:|--:|
| 30,000 | 1 | none | 0.57 | 0.13 ms |
| 30,000 | 1 | 200 µs | 0.52 | 0.5 ms |
| 100,000 | 1 | none | 0.75 | 0.26 ms |
| 100,000 | 1 | 200 µs | 0.68 | 0.5 ms |
| 300,000 | 4 | 200 µs | 2.8 | 0.5 ms |

We guessed that timer wakes were most of the cost. Batching them (bb1b05e) saved under a tenth, so it went. peak-short
needs only about 12,000 packets a second. What did make packets late was a crowded machine: 131 ms at the 99th
percentile in the first run, and 16 ms in the next, in which the emulator's threads asked for priority.

## Equal text is not right text

A client cannot tell which of two equal letters a concurrent delete removed, so it cannot work out the right text from
patches alone, except with the `unique` alphabet. Instead each peer writes the changes that it issues to a witness file,
and the simulator's checker replays them in its own replica.

The first plan wrote them after the commit, with the other outputs. But a peer that is killed between the two has an
edit on disk that the checker never hears of, and the edit then spreads. So witnesses are written *before* the commit,
and the checker accepts that an unanswered edit may or may not have taken effect.

Reading all 2,000 documents from all 600 peers is 1.2 million requests, and took 45 to 87 s. We expected to need digests
from the peers, and did not.

## Power loss

1. **SIGKILL** loses nothing.
2. **Holding writes in the process until its sync** makes SIGKILL lose them, but trusts the code under test.
3. **FUSE or a block device** is the most faithful, and needs privileges that `make test` cannot count on.
4. **A preloaded library that keeps undo notes** needs neither trust nor privileges. It does not see directories.

We built the fourth. Since a healthy peer has unsynced data for about a millisecond at a time, it loses little: 12 to 19
writes in a run of peak-short.

## Can it fail?

We broke the daemon by hand, twice, at d96c655.

| Fault | Scenario | Result |
|---|---|---|
| The log is never synced | every-fault | Fails: `lost: at the end base.0.0 lacks …, by ship.0.0` |
| The log is never synced | smoke | **Not noticed.** Its one power loss took nothing that another peer lacked. |
| Every peer serves the same text, with two letters swapped | smoke | Fails: `station.0.0 shows 1736 bytes with the hash …` |

The second line is why `make test` runs every-fault as well.

## What went wrong in the lab itself

- The first run hung at its end. The HTTP connections of the warm-up belonged to an event loop that no longer ran.
- The checker came to need a peer's state when an edit is *issued*, and real mode went on giving it when the edit was
  *saved*. That is one edit late, and smoke demanded a report for an edit made just after a return. d96c655 has this.
- Six hundred lines of "still has markers" filled the report, and would have hidden a wrong text. Five are kept now.
- A copy of a sparse file is not sparse: 600 copies of 44 MB took 40 GB, until the founding disk was compacted first.
  One after another, the copies took 33 s; sixteen at a time, 16 to 20 s.
