# Small blocks, and other cuts to a peer's processor time

All figures are **real**, on a machine with two or three times more work than cores.

## The problem

`peak-short` took 6,600 s of processor, and we wanted three quarters of that. Fifteen typists stood in for the fleet, so that each other peer had the work of one among 600.
Its profile is flat: it wakes some 25 times a second, and finds little of its memory in the cache. glibc's allocator was the largest single part, at 8 to 11%.

## Allocators

We wrote one that keeps blocks of up to 2 kB in slabs, with their bitmaps apart, so that to allocate or free touches no block. [Here it is](small-blocks.patch), with its stress test.

One program ran with each allocator, on five peers each in one fleet: 70 s of load with a surge, and then the cleanup. Over three runs each allocator had other sites and places.
These are the means for a peer.

| | Under load, ms | Cleanup, ms | Both | Peak resident, MiB |
|---|--:|--:|--:|--:|
| **glibc** | 1,750, 2,044, 1,852 | 1,576, 1,730, 1,788 | 3,580 | 51.7 |
| Slabs | 1,862, 1,910, 2,062 | 1,500, 1,586, 1,594 | 3,505 | 52.7 |
| jemalloc 5.3, with one arena | 2,090, 1,960, 1,896 | 1,570, 1,634, 1,608 | 3,586 | 56.8 |
| The same, giving pages back within a second | 1,804, 2,038, 2,116 | 1,556, 1,616, 1,750 | 3,627 | 54.7 |
| mimalloc 2.0 | 1,918, 2,044, 1,904 | 1,642, 1,642, 1,770 | 3,640 | 65.1 |

The slabs gain 2%, which is within the noise, for 300 lines of unsafe code. They were taken out again.

**Wrong guess:** that an allocator's share of a profile is what another would save. It takes the first miss on memory that its caller would miss next.
A first trial had given jemalloc 16%. That had one site for each allocator, and so measured how much each site's users happened to type.

## Large blocks

glibc was told to map each block of over 128 kB apart, and a batch's buffers in the surge are that large. The same fleet, twice, with other limits:

| | Page faults of a peer | Peak resident, MiB |
|---|--:|--:|
| 128 kB | 19,500 to 21,100 | 51.5 to 52.8 |
| **512 kB** | 14,500 to 16,200 | 49.8 to 51.6 |
| 1 MB, and 2 MB kept at the heap's end | 11,200 to 12,800 | 49.9 to 51.5 |

Processor times differed by less than their noise. We took the middle one, since no hub was measured, and a hub's heap has more to fragment. The runs of 600 below had the last.

## What was kept

None of these was timed by itself. Each share is of the whole machine's samples in the surge of `peak-short`, before the change.

| Change | The share that it is aimed at |
|---|--:|
| History's queue keeps its room while it is needed. It was given back after each batch, and its pages faulted in again. | 1.4% |
| A batch of notes reads the wall clock once | 0.9%, of which a third stays |
| History hashes a document's identity once, and not for each edit | 0.8% |
| The table does not read a page from its file while a newer one waits in memory. redb reads back what it has just written, and the kernel filled its cache with zeros for that. | 1.5% |
| A version guesses twice where a stream is. Alone, a search among 900 streams takes 420 ns for 800 out of the cache, and 40 for 38 in it. | 3.4% |

With the slabs and other work, one whole `peak-short` took 5,919 s where b07357ca took 6,619, in turns on 32 idle cores. [Writing past the cache](writing-past-the-cache.md) came afterwards,
and took a further 11% off a shorter run.

## Not taken

| | |
|---|---|
| Quicker settings for zstd, which is over a quarter of a cleanup | `--fast=1` is at most 1.3 times as quick, and stores a quarter to two fifths more. A small hash table gave 1.4 to 1.7 times, for three tenths more. |
| Showing others' edits only every 250 ms | It might save 6% before the surge, and would add 100 ms to a usual delay (reasoned). No laptop is short of 1 ms a second. |
| No poll in a turn that has nothing for the protocol | About 1.5% (reasoned). |

## What is left

In the surge, taking in changes is 27% of the machine, history 9%, the logs' threads 7%, and the lab 10%. A cleanup is about a quarter of a peer's whole time: it applies each journal twice,
for the base and for history, and compresses each text twice. To share either would change what is stored, or put history's work on the peer's thread.
