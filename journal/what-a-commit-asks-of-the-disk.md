# What a commit asks of the disk

**This was [taken out again](what-was-taken-out.md).**

All figures are **real**, on a virtual disk with one queue, under ext4 without a journal.

## The problem

With 600 peers on one disk, `peak-short` gave a `delay_p99` of 3.1 to 3.6 s, where we wanted 2.4, and a `save_p99` of 350 ms, where we wanted 100. [We had guessed at the cause](where-a-peers-time-goes.md), and never counted.

## The count

We traced the block requests of a C program that writes as the log does. Each commit also asks for two flushes, which the kernel merges with those of others.

| A commit that | Writes | What they are |
|---|--:|---|
| Fits in its tail | 3 | A slot in each file, and the block of their inodes. Without a journal, even `fdatasync` writes a new time of change. |
| Fills a page | 5 | The same, and a run of full pages in each file |
| Fills a page of a file that grows by it | 8 | The same, with the blocks that say where the new pages are |
| **Is padded to the end of a page** | **3** | One run in each file, and the inodes |

The tally's rename made no request while anyone waited. It took about 35 µs of processor.

In the surge a peer saves 6.7 times a second, and logs about 100 kB. With the syncs for others' edits, we reckon 8 commits a second, and nearly all of them fill a page.
So 600 peers asked for 4,900 commits of seven requests, or 34,000 a second. The disk did 20,000 to 34,000 while its host was quiet, and 8,000 to 20,000 while that was busy. Bytes were not the limit: it took 200 MB/s then, and 1,100 in long runs.

## What we tried

| Option | Result | Kept |
|---|---|---|
| Fill no log with zeros | Cut the bytes from 200 to 145 MB/s, and raised the requests from 22,000 to 28,000. `save_p99` was 540 to 590 ms, against 510, in the three runs on a quiet host. | No |
| Each peer grows its logs by another amount | All log the same edits, so all wrote their zeros at once. Not timed by itself. | Yes |
| Grow by 2 MiB in place of 200 kB | No difference in the C program: 76 and 137 ms, against 128 and 74. | No |
| **Write over the old log**, in place of cutting it off | The C program's median was 1.0 ms, against 1.8 to 4.9 while growing. A six-minute run gains little, since its first two logs must grow. | Yes |
| Write the copy out with `sync_file_range`, and let one flush serve both | Far slower in three runs of four, and safe only on some file systems | No |
| `O_DIRECT` | No difference in the C program: 20 and 49 ms, against 14 and 111 | No |
| Sync the copy later, or leave it out of commits that only relay | Not built. A power cut and then one lost file would cost confirmed commits. | No |
| Slots of 64 kB | Not built. One request for each file, but three times the bytes. | No |
| **Pad a large commit, and write no slot** | Below | Yes |
| **Write the recent usage in place** | Every 5 s each peer replaced that file, on its own thread. That freed a block and waited for its discard: 120 a second, and now none. | Yes |
| **[Let packets pass a typist's sync](where-a-peers-time-goes.md#letting-packets-pass-a-typists-sync)** | Below | Yes |

The C program ran as 600 processes for three or four seconds, on a machine that was busy with other work. Its figures are 99th percentiles unless they say otherwise, and are rough.

### The padded commit

A commit of over half a page that fills a page ends in zeros, and each of its pages says how many. Those pages then say how long the log is, so no slot need. Padding at most doubles a commit, and every sixteenth has a slot all the same.

A slot also showed when both files had lost their ends. The tally does that now: padded commits count on from the round number of the last slot, so its number says whether any are missing. Such a disk reports a loss, and counts as a copy too.
No single harm loses anything that it did not before. **One double harm is no longer reported**: if both files lose the same last pages to zeros, and a power cut has also undone the tally's renames, up to 15 commits pass for unwritten.

We had once [refused to write over an old log](one-disk-for-600.md#not-built), for fear of text that looks like a frame. Pages have had their own headers since, and an old one is never handed to the store. A flush that erases anything still cuts the logs off.

## The result

`peak-short` cut down to 42 s and 300 documents, with no outages and the whole surge of 30 s. 600 peers on 32 idle cores, three runs each in turns. The runs are too short for cleanup's gate.

| | Before | With all that was kept |
|---|--:|--:|
| `delay_p99`, s | 3.0, 3.4, 2.8 | 2.0, 1.8, 1.8 |
| Median save, ms | 90, 127, 97 | 80, 25, 40 |
| `save_p99`, ms | 445, 436, 351 | 377, 253, 249 |
| The same before the surge, usual slices | 35 to 70 | 20 to 45 |
| Largest peer, MiB | 67, 67, 65 | 53, 52, 52 |
| Cores under load, all peers | 17.4, 17.0, 17.3 | 16.6, 16.3, 16.3 |
| Largest folder, MB | 12.0 | 12.9 |
| Seconds waited for the host | 3, 29, 18 | 53, 7, 12 |

The changes were not timed apart. Letting packets pass cannot shorten a save, so that gain is the disk's. The delay fell even in the run whose saves hardly did, so we put most of it down to the packets.

## What is left

**`save_p99` still misses by far.** In the surge it swings between 20 and 400 ms from one second to the next, while up to 250 threads wait for a core and the disk is near its most.
We once caught half of the C program's 600 waiting in the kernel's throttle for written-back pages, which `O_DIRECT` passes. [On real peers that was the cure](writing-past-the-cache.md).

With a busy host, the same build gave a `delay_p99` of 3.6 and 5.6 s. Every figure here follows the host more than the build.

## Wrong guesses

- **That bytes were the limit.** The first trials of the C program collapsed only when they wrote zeros, so we took the zeros out. Its 600 logs had all begun in the same moment.
- **That the failed seeds might be a fault of letting packets pass.** They were the checker's.
