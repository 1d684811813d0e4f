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

## A second round

**Commits were already few.** In a simulated fleet at the peak's rate for each peer, 73% of 62,000 commits showed text, 26% were saves, 1.4% were other promises, and 0.1% served nobody.
Showing already rests for longer as the disk slows, so in the surge the saves are what is left. So we went for bytes, and for the waits.

`strace` of one laptop in `leaf-of-600`, at 4,000 edits a second, found 7 commits and 454 kB a second: 204 in the two logs, 133 of zeros ahead of them, and 117 of history.

| Change | By itself |
|---|---|
| The logs are changed on their own thread, and the table's thread waits for that | A flush no longer stops the peer for three syncs. Those were 457 of 613 long turns, counting other waits for a commit. Not timed apart. |
| No zeros ahead of commits that usually have three pages | Up to 133 kB a second. It sets in only once the disk has slowed to about five commits a second. |
| A document's stamps share a frame | 43 bytes for each become under 16, in a unit test. |
| Deferred changes wait in blocks of 8 kB | Their buffers were 17 of a hub's 69 MiB of heap, in a real fleet of 136 that was starved of processor. What they are now was not measured. |
| A silent parent is given both ends' lags once, and not twice | With lags of 7 s, a hub is replaced within 11 s, simulated. |
| One heap for all threads, and blocks over 128 kB mapped apart | Side by side in one real fleet, the largest resident size of a laptop was 48 MiB as it was, 47 with the second alone, 45 with the first alone, and 43 with both. Three to six laptops each. |
| Reviews of seals rest an eighth as long once editing has stopped | Not measured apart. The first run below ended with 198 markers, which we take for late answers. |
| [Checkpoints that come early](checkpoints-that-come-early.md) | `hub-of-93` passes, simulated. |

One run each, with no profiler:

| | With all but three of those | With all |
|---|--:|--:|
| Waited for the host, s | **682** | 81 |
| Gates | **198 markers left** | passed |
| `delay_p99`, s | 9.8 | 3.8 |
| Its worst five seconds, as the hub fails | 13.4 | 6.5 |
| `save_p99`, s | 2.0 | 2.0 |
| Written in the surge, MB a second | 144 to 213 | 159 to 217 |
| Median and largest peer, MiB | 80, 126 | 74, 107 |
| Processor, with the lab's, s | 5,650 | 5,780 |

The first lacks the lags, the heap and the reviews. **The surge writes two fifths less, and the delay is no better for it** than the 3.5 s above.

**The edits that are rejected**, 19 and 17, were all `base_too_old`, as the report now says. No peer answered `busy`. We take them for edits that were unanswered when their peers were killed: the lab sends each again with its base, which a new start does not know.

## What is left

- **A hub's failure sets the 99th percentile.** Each second in which its third of the fleet is cut off in the surge holds up about 0.7% of all pairs. So the next step is to log each orphan's lags, and the times of its suspicion, its offer and its first change.
- **Saves still take a second in the surge, and the overload rule still fires.** The peers then use 23 cores, and the lab some more, with 5 to 7 idle. So the processors may now matter as much as the disk.
- **A hub has two peaks of private memory**: 74 MiB in the surge, and 72 in the cleanup. The program's own pages add 31. `make release` builds a program that is a third smaller, which was not run.
- The scrub still reads the disk on the peer's thread, unless that is known to be swamped.
- A hub that has lost power shows others' edits 6 s after its start.
- **`hub-of-93` has not been run on real peers since it passed in the simulator.** At e29bc120 it rejected nothing, took 156 MiB, and ended with markers.
- **Seals take about three fifths of simulated `thin-surge-quick`**, in a test build. Sealing each key takes up to 42%, in equal parts before and after the edit. Following others' changes takes 9%, and reviews 7%. `Text::stretches`, which finds where ids stand, is 15% in all. Nothing was changed there.

## Wrong guesses

- **That the run was bound by processor.** It used 5,300 s of the 11,500 that it had.
- **That the largest peer stood for all.** "50 MiB on each peer" was three hubs.
- **That letting packets pass would end the long turns.** A status then stopped each peer every five seconds instead.
- **That a swamped disk came of too many commits.** Hardly any could go.

## In turns with 1018d544

Real `peak-short`, on an idle machine with 32 cores. The largest peer's memory was not captured.

| Commit | Gates | `delay_p99` | `save_p99` | Rejected | Bytes an edit | Processor, with the lab |
|---|---|--:|--:|--:|--:|--:|
| 1018d544 | failed | 13.5 s | 9.3 s | 39,467 | 5.67 | 6,907 s |
| 45b2b365 | passed | 3.2 s | 1.0 s | 17 | 5.03 | 5,635 s |
| 1018d544 | failed | 5.0 s | 8.7 s | 45,399 | 5.37 | 5,967 s |
| 45b2b365 | passed | 3.6 s | 2.1 s | 20 | 5.40 | 5,706 s |
| 1018d544 | failed | 6.9 s | 9.5 s | 46,541 | 5.63 | 6,284 s |
| 45b2b365 | passed | 3.4 s | 1.1 s | 17 | 5.15 | 5,765 s |

The newer build saves 15% more edits with 9% less processor, and still misses 3 s. [Seals that leave early](seals-that-leave-early.md) came after it, and have not been timed on real peers.
