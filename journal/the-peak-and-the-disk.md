# The peak is bound by the disk

All figures are **real**: `driftline-lab run scenarios/peak-short.toml --mode real`, 600 peers on 32 idle cores and one virtual disk. There is one run of each build, under `perf` and with a sampling heap profiler in every peer.
Those add about 100 s of processor and a few MiB. Each run had another host, so small differences mean nothing.

## The problem

`peak-short` ended with markers, and took 141 MiB even without seals. cfa235d0 had passed at 2.3 s and 92 MiB. We took the run to be bound by the processors.

## How we looked

Small fleets had shown nothing, so we instrumented the large one. Each peer logged its heap, markers, checkpoints and lag every five seconds, dumped a sampled heap profile at each new peak, and in the last run logged a backtrace for each disk call that took over 300 ms.

- **The processors together were not the limit.** In the surge 5 to 9 cores were idle, and during most of the cleanup 10 to 24. A hub's one thread may be: half of its time went on coding for its children.
- **The disk was full all along**: 25,000 writes a second before the surge, and 340 MB/s in it.
- **Cleanup wrote 95 MB on each peer**, for 40 MB of documents, and needed 110 s. It had 85. History writes a document's whole text with its first chapter, which cfa235d0 did not.
- **Every base was then read again in vain**, 1,627 on each peer. A compaction dated the base by the newest checkpoint, which in a quiet fleet never becomes stable, so it never counted as clean. A later stable checkpoint had it written twice.
- **The 50 MiB were gone from all but three peers.** [The fix to history](history-during-cleanup.md) had worked: the median peer took 76 MiB, 30 of them the program's own pages. The largest were the hubs that adopt a failed one's children. Of their 73 MiB of heap, about 23 were coders and 8 to 10 queues of deferred changes.

## The runs

| | Seals off | And the first five changes | And the rest, with seals on |
|---|--:|--:|--:|
| Gates | **markers left** | passed | passed |
| `delay_p99`, s | 5.5 | 4.7 | 4.4 |
| `save_p99`, s | 2.1 | 2.0 | 2.5 |
| Edits rejected, of 328,000 | 12 | 24 | 17 |
| Cleanup, from its start to its end, s | 110 | 55 | 70 |
| Written during it, MB a peer | 95 | 51 | 61 |
| `cleanup_lag`, s | 314 | 285 | 269 |
| Compactions in vain, for each peer | 1,627 | none counted | 2 |
| Median and largest peer, MiB | 76, 112 | 80, 121 | 77, 120 |
| Processor, with the lab's, s | 5,530 | 5,680 | 6,200 |
| Waited for the host, s | 48 | 181 | 58 |

A fourth run had the seals' later work, and [a shared coder that hardly came into use](one-coder-for-a-hub.md#brought-back). It passed with 3.5 s, 115 MiB, 19 rejected and 5,820 s of processor, and waited 26 s for the host. Its cleanup took 50 s.
We cannot say how much of that gain is the host's.

## The changes

So few runs cannot time ten changes apart. Where a figure is one change's own, it is a count or a share of the profile.

| Change | By itself |
|---|---|
| [Packets pass a typist's sync](where-a-peers-time-goes.md#letting-packets-pass-a-typists-sync), from cfa235d0 | Not timed apart. |
| A write that nobody is shown waits a second, and logs grow by uneven amounts | 25,000 writes a second became 24,000. The lab's users always watch something, so it gains little here. |
| The recent usage is written in place, from cfa235d0 | 120 fewer files replaced a second, by arithmetic. |
| A base is dated by the stable checkpoint if that has all its edits | The compactions in vain. |
| Bases and history's large records are compressed | The bytes of the cleanup. It costs 360 s of processor for packing and about 100 for unpacking, and spared about 170 in the table's commits. |
| zstd's contexts are kept | 107 s of processor. Each new one executes `cpuid`, which a virtual machine traps. |
| A status no longer stops the peer for its disk, and a link holds packets only for the document that it reads | See the next row. |
| Scrubs, flushes and compaction wait while the disk is swamped | With the row above, the worst slices of the surge went from 8.7 and 9.0 s to 6.6 and 7.4, though seals were back on. |
| A compaction hands its base to history, and does not load it twice | At most the 102 s that the second load took. |
| A peer that is cut off does not walk every old stream for each status | A sixth of the peers' main threads in `hub-of-93`, by the profile before the change. |

Two things differ from cfa235d0's way of letting packets pass. If anything spreads events while a change is being made, packets wait as before, where that was only a rule for callers. And it stopped the whole peer for a status that had waited 250 ms. Now the status is made at once, and only its answer waits.

## Not taken

| | |
|---|---|
| Padded commits | Three faults at once could hide the loss of 15 commits. |
| Writing over old logs | A run of six minutes fills only its first two. |
| Another allocator | `malloc` and `free` are about 5% of the samples, and the processors are not the limit. |
| No whole text in history's first chapter | A gap would then take all of a document's history. |
| Unmapping the program's pages after a start | It would lower the resident size, and free no memory that the kernel cannot take anyway. |

## What is left

- **Turns still wait for the disk.** In the minute of the surge, 613 turns took over 300 ms, and a second on average. 260 were emptying a log, 197 syncing before a flush or a commit, and 186 reading the table. Changing logs on the log's own thread would end the first two.
- **The overload rule still fires**, as the surge ends, and then holds saves for up to 2 s during 40 s more. That is the `save_p99`. We take the cause to be the hubs, each of which counts for its third of the fleet.
- A hub that has lost power shows others' edits 6 s after its start. That is an eighth of the slowest hundredth.
- History writes 40 bytes for each edit as it comes, which by arithmetic is over a quarter of the surge's bytes. Many stamps could share one packed frame.

## Two other scenarios

**`hub-of-93`**, one real run at e29bc120 with three times as many runnable threads as cores: no edit rejected, `delay_p99` 5.2 s, 156 MiB. **It still fails.** It has 30 s to settle, which is one interval between checkpoints, and ends with markers.
Peers also lack spans of 266 and 283 ids that no client saved. The checker says that of any id which one peer holds at the end and another does not. Their size is a seal's line, so we take them for seals on their way. We did not confirm that by a longer run.

**The test of a link too thin for the load passes by chance.** It allows 30 in `stability_bytes_per_s`. Its own seed gave 29.4 at e29bc120, and 33.1 and 43.8 on two nearby builds. Other seeds gave 26.7 to 33.5 at e0289637, 25.7 to 34.6 with the changes above, and 43.5 at e29bc120.
The figure rises with the number of checkpoints. Most of the routed bytes are messages of 600 to 1,900 bytes that go out five times, which we take for entries whose evidence has gaps.

## Wrong guesses

- **That the run was bound by processor.** It used 5,300 s of the 11,500 that it had.
- **That the largest peer stood for all.** "50 MiB on each peer" was three hubs.
- **That letting packets pass would end the long turns.** A status then stopped each peer every five seconds instead.
