# Simulating 600 peers on many cores

**The problem.** `silent-peer` applies 2.7 billion edits. The first run of ten of its minutes took 151 s of processor
time, so the whole would take over six hours on one core. And a failure is only worth something if it replays, so the
result may not depend on the threads.

**Wrong guess.** We budgeted a few hundred nanoseconds for an applied edit, as the engine's benchmarks show, and a few
microseconds for a packet. It was 8.7 µs an edit, all told. No function stood out. The top of the profile was
`integrate`, `Version` lookups and index lookups, all plain searches: 600 peers of several megabytes each take turns, so
each turn begins with a cold cache.

## Options

- **Fixed windows with a barrier.** The window is the shortest path between two sites, 100 ms, so a day has 864,000
  barriers, and each waits for the thread that has just lost its core. Not built.
- **A front, and no barriers** (chosen). Each site may run to the front plus its own latency, so ships take turns of
  350 to 700 ms while bases take 100 ms. A waiting thread holds nothing.
- **Splitting a site.** Its peers are 0.5 ms apart. At 125 edits/s a window would hold 0.06 edits. Not built, and so
  `catch-up`, where two sites do nearly all the work, keeps about two cores busy: 50 minutes of it took 71 s, and 158 s of
  processor time.

## What helped

Three minutes of `silent-peer` on ten threads, on a machine that was busy with other work, so one run each is a rough guide.

| | Wall | User | Kernel |
|---|--:|--:|--:|
| Any thread takes any site | 3.74 s | 29.2 s | 1.8 s |
| The same, with the allocator keeping freed pages | 3.13 s | 24.5 s | 1.0 s |
| *A few minutes later:* any thread takes any site | 3.51 s | 19.5 s | 5.4 s |
| Sites stay with one thread, pages are kept, and `Version` guesses where a stream is | 2.42 s | 16.6 s | 1.2 s |

The first scheduler is commit a2a563b. We did not measure the last three changes apart.

## What did not go away

A thread that loses its core in mid-turn holds the front until it gets it back. With three to twenty times as many
runnable threads as cores, 14 threads got about four cores' worth, and ran at 30 times real time. It slows, but does not stall.

## What broke determinism

Only one thing: 368 bytes of heap. The Raft library creates a thread-local random generator on first use, and whichever
peer got there first paid for it. The test that compares one thread with four found it.

## Long runs

Short runs had hidden what long ones spend their time and memory on. One run each, on a busy machine.

- **Sampled edits.** Whenever a document grew, a peer looked for every sampled edit of it that it still lacked, which is
  quadratic in an absence. Now it looks for the first of each stream. With a vessel cut off, 26 hours of a small fleet
  took 6 minutes on two threads, and now 70 s on one.
- **Disks.** Peers that fold the same changes write the same bytes, so equal blobs are kept once. Six minutes of `peak`
  took 34.7 GB, and now 9.2 GB. We had meant to compress them, which would have cost processor time at every fold.
- **Short turns.** A turn now covers between half of a site's latency and all of it. Twenty minutes of `season` at its
  daytime rate, on eight cores of its own:

  | A site's turn | Wall |
  |---|--:|
  | As long as is safe, even for the site that sets the front (4cd9e36) | 3.1 s |
  | One latency or more, as before | 1.7 s |
  | Half a latency to one | 1.1 to 1.2 s |

**Wrong guesses.** We expected the checker, the replica or the making of the load to matter. The first two take seconds,
at the end, and the third does not show. Over 70% of a profile is the peers themselves, at about 2 µs for each edit that
a peer takes, and no function has over 6%. And we were sure that longer turns would be better, and took the first
figures that said otherwise for noise. Counting the threads at work in each half millisecond showed one, half of the time:
the base ran 800 ms ahead while the ships waited for its mail, and then it waited for theirs.

Sites meet after about a millisecond of work, so a thread that loses its core holds up all the others. When the machine
has more work than cores, eight threads are no faster than one.
