# The peak collapsed on one machine

All figures are **real**, one run each, on one machine with 32 cores and one virtual ext4 disk. Other work shared it, and each run
says how many cores it had.

## The problem

`peak.toml` had given 2.4 s in the simulator and 3.7 s on 120 machines, and `peak-short` 3 s on one. We took the whole of it on
one machine for a formality. At 3d2bc7a, on 14 cores that also did our builds, it **failed**: `delay_p99` 7.6 min, `save_p99` 10.7 s,
17 bytes an edit, 319 MiB, and ten minutes after the last edit the fleet had not caught up.

Two things had gone wrong, and each fed the other.

**A flush cost too much, and the peer waited for it.** Journals start empty, so a four-minute run never shows this. By the twentieth
minute each peer wrote 360 kB/s to keep 17 kB/s of edits, and the disk did 39,000 writes a second. A traced peer's syncs took 52 ms at
the median, and one flush held it for **14.7 s**. A flush added a few hundred bytes to each of 1,100 journals, at two pages apiece,
all over the file.

**Recovering from a stall cost more than the stall.** A hub that was held up got seconds of changes at once, and more than 6 kB
overflowed a link's batch. So hundreds of documents became owed to each of 30 children, and were read back from the journals for
each. Any that lacked 150 changes, or had just been folded, went as a base. Every peer downstream then wrote that whole base twice,
which slowed the disk, which held up the next hub. The simulator charges nothing for processor time or for writing, so it has no
such state.

## What we did

We replayed the heart of it in nine minutes: two outages, then three minutes of surge, with a hub losing power. 600 processes.

| | Cores | Result |
|---|--:|---|
| Layers, larger pieces, rarer folds and a zeroed log | 14 | Steady at 90 MB/s and 21,000 writes a second. **Collapsed in the surge**: nearly every peer was still catching up a minute after it, and we stopped the run. |
| And flushes behind a second log, a second's batch, patient replays and late folds | 20 | **Passed.** `delay_p99` 3.1 s, `all_p99` 7.3 s, `save_p99` 186 ms, 78 MiB. No more than a few dozen peers were behind, but for the failover. |

The second row has six more cores as well as four more changes, so it does not tell their shares. Only the final code is committed
(ab71f3e, df5a7c6). [Performance](../docs/performance.md) has the whole peak on it.

- **Layers.** A flush lays the journals' new ends side by side, and settles only an eighth of the slots: 270 journals written instead
  of 1,100.
- **Larger pieces.** Blobs go to redb in pieces of up to 64 kB, and not 4.
- **Rarer folds**, at 64 kB or an eighth of the base, which is half as often. Opening a document replays up to twice as much.
- **Flushes behind a second log.** This is the design that avoids the problem: however slow the disk, a peer waits only for its own
  small sync. While one flush is under way the next is put off, until three times as much has gathered, and so costs less for each edit.
- **A second's batch** may gather for a live link. Not for a silent one: that would go ahead of the open documents after every stall.
- **Patient replays.** A net change [saves a sixth of the bytes](net-change.md#wrong-guesses) and costs every peer downstream a base.
  It now replaces a short replay only where it can be a preview that someone is waiting for.
- **Late folds**, 8 to 28 s after a checkpoint, under load. Before, all 600 folded in the same instant, and a child that was one second behind needed
  a base for whatever its parent had folded.

### The log

200 processes each appended 8 kB and synced, 150 times. Three runs of each, in turns.

| | Syncs a second | Writes to the device for each | Bytes for each |
|---|--:|--:|--:|
| The file grows with each append | 15,800, 17,800, 17,000 | 3.4 | 17,500 |
| **It grows by 256 kB of zeros** | 22,700, 17,900, 21,500 | 2.3 | 21,500 |

[We had tried that](slow-disk-slow-link.md#wrong-guesses) with one process, and seen too little to keep it.

## What a review found

Someone who had not written the store read it, and made it lose saved edits in four ways. Each has a test now.

| | Cure |
|---|---|
| One flipped bit sends redb back to its commit before last, which passes every check. After a flush that emptied the logs, edits were gone **without a word**. | Such a flush commits twice. A log that is ahead of the blobs counts as damage. |
| Each start searched the retired log for frames of the next generation, and typed text could be made to look like one. | A log that begins with an older frame is not searched. |
| With the head damaged, the rescue could not tell which frames counted, and took none. | The head is kept twice. |
| A folder of the earlier format passed for a damaged one, and was set aside. | It is refused by name. |

## Not built

- **Not syncing what a peer has only received.** It would spare most of the syncs. But a peer could then show an edit, lose power, and
  show the text without it, and we promise otherwise.
- **Flushing a quarter as often.** On paper it saves as much as layers, for 10 MiB more on every peer and bursts four times as large.
- **Writing over the old log**, which would spare the zeros. Old frames would then lie in the file, and with them text that a user
  chose, which might be made to look like a frame.

## Wrong guesses

- **That redb wrote each page twice.** It does, since its cache is small, but only to the kernel. Of 14 MB, 7 were distinct.
- **That fewer writes would be enough.** The first row above had about half the writes before the surge, and collapsed all the same.
- **That the kernel's count of bytes written was what the disk got.** One write of 256 kB of zeros made one large page, and each append
  then counted as dirtying all of it: 550 MB/s, where the device saw 80. The zeros are now written a page at a time.

## What is left

The whole peak then passed on one machine, at 8.3 s, but its surge still filled the disk, and most sites fell behind for three minutes.
The nine-minute replay was too kind: its documents had not gathered twenty minutes of markers. Each peer needed 108 MB of disk, where it
had needed 97. [Long turns](long-turns.md) and [short entries](short-entries.md) take the story on.

Late folds had a cost that we missed: they also put off the cleanup when the fleet fell quiet, and two of three runs of `peak-short` ended
with markers left. They now apply only under load.
