# Writing the logs past the kernel's cache

All figures are **real**: 600 peers on 32 idle cores and one virtual disk, under ext4 without a journal.

## The problem

In the surge of `peak-short` a save took 2.7 s at the 99th percentile, where we wanted 0.4. We had [put that down to a full disk](the-peak-and-the-disk.md).
Two things were wrong instead.

**A save waited for up to six commits.** A socket's watch counts from its reply, which waits for the disk, and an unwatch from the reply to the last edit. Each held up
all that followed on its socket. A user who ends one run of typing and begins another sends both, and then a key. Now only a request about the same document waits
(`engine/pipeline.rs`). Requests still reach the engine in the order sent.

**The disk was not full.** With that mended, the kernel's counters showed it doing *less* in the surge than before it:

| `peak-short`, usual slices | Writes a second, with requests to flush | Flushes | Requests under way |
|---|--:|--:|--:|
| Before the surge | 23,000 to 28,000 | 2,300 to 3,000 | 17 to 25 |
| In it | 13,000 to 23,000 | 370 to 520 | 29 to 49 |

So a request took about 2 ms, and a commit some hundred times that. Over a thousand threads were syncing, and only forty requests had reached the disk's queue.
Linux throttles writes from its cache to a few dozen at a time (`wbt_lat_usec`), so that they do not hold up reads. We take it that the rest waited there, behind
the tables' and history's bulk, and that each which was let through then waited for a core. That was not traced. Writes with `O_DIRECT` pass the throttle.

## The options

A C program wrote as the log does, in 600 processes for four seconds, on a machine with more work than cores. These are its saves' 99th percentiles, in every run.

| | ms | Kept |
|---|--:|---|
| Through the cache, growing with each commit, as large commits did | 663, 213, 463, 616, 542, 11 | |
| The same, with zeros ahead, as small ones did | 482, 374 | |
| With `fallocate` ahead. It spares no request. | 6, 6, 729, 463 | No |
| The same, with both files started by `sync_file_range` | 319, 713 | No |
| And then synced by one thread. At a light load that saved no processor time, and a median save took 5 ms for 2. | 197, 332 | No |
| **`O_DIRECT`**, with a fifth less of the kernel's time | 14, 18 | Yes |
| `O_DIRECT` and `fallocate` | 74, 13 | No |

That is too noisy to prove anything, so the fleet decided. A commit now writes its full pages and any zeros to each file in one call, and then the slots. The files' contents are
as before, and **both are synced as before**. Where the system or the file system refuses, pages go through the cache.

## The result

`peak-short` cut down to 55 s, with its surge from 20 to 50 s, a hub that loses power at 30 s, and no other fault. Two runs each in turns, which differ only in this change.
They are too short for cleanup's gate.

| | Through the cache | Past it |
|---|--:|--:|
| `save_p99`, ms | 1,076, 1,272 | **276, 371** |
| Median save, ms | 287, 294 | 7, 13 |
| `delay_p99`, s | 6.4, 6.3 | 4.6, 4.8 |
| The same in the slices after the hub's failure | 3.0 to 4.9 | 1.7 to 2.5 |
| Bytes an edit | 6.18, 6.17 | 4.54, 4.73 |
| Writes a second in the surge | 16,000 to 24,000 | 33,000 to 44,000 |
| Processor of the whole machine, s | 2,587, 2,487 | 2,190, 2,326 |
| Largest peer, MiB | 118, 120 | 105, 112 |
| Waited for the host, s | 22, 26 | 6, 27 |

We did not trace why the bytes fell. Edits that are saved late have missed more, and so may need more seals.

The socket's change was timed only together with [the cuts to processor time](small-blocks.md#what-was-kept) and other work. In one whole `peak-short` each, `save_p99` was 2.7 s at b07357ca and 1.0 s with those.
In a fleet of 31 whose typists each begin many runs a second, it was 4.0 and 1.9 s before, and in one of 36 it was 52 ms after.

## What it costs, and what is left

- **A commit's writes now go in turn**: two to five trips to the disk before the syncs, where the cache sent them together. Saves before the surge were no slower.
  A disk that takes milliseconds for each write was not tried, and the lab's slow disks delay only syncs. If that matters, each file's thread should do its own writes.
- **The goal of 0.1 s is missed.** Half of a commit's requests, its inodes and flushes, still pass the throttle, and 33,000 to 44,000 a second may be all that this disk can do.
- **The hub's failure sets `delay_p99`**: its slice has 5.8 to 6.0 s.

## Wrong guesses

- **That `O_DIRECT` makes no difference**, as [an earlier trial](what-a-commit-asks-of-the-disk.md#what-we-tried) had it. The C program shows the collapse only in some runs.
- **That the disk was at its limit**, because it did no more when asked for more.
