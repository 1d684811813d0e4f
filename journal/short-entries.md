# Journals that say less

## The problem

At 4,000 edits a second, 600 peers wrote 300 to 340 MB/s to their one disk, which was all that it would take. A sync then waited 50 ms at the
mean, and an edit waits for six on its way. Each peer wrote 580 kB/s to keep 68 kB/s of records: two fifths of that to its log, and the rest in a
flush of 8 MB every half minute. Nearly all of it grows with the size of a record, and 12 of a record's 17 bytes say only whose it is.

## Options

| | On paper | |
|---|---|---|
| Flush a third as often | A quarter fewer writes, and 25 MB more disk for each peer. | The run needed 65 GB already. |
| Settle a slot every 32 flushes, and not 8 | A third of the writes, and twice the disk. | The same. |
| Compress the layers at each flush | The log, the memory and the number of flushes stay as they are. | |
| Number the streams, in a table on disk | 17 bytes become 11. | |
| **Let an entry lean on the last of its stream** | 17 bytes become 7, in the log, in memory and in the blobs. | Built: b6b75b3. |

## What it gave

**Real**, 600 processes, in a surge of 4,000 edits a second. One run each, of different scenarios, so take the second column as a guide.
[Performance](runs-of-the-peak.md) has runs in turns.

| | Before (d1a2c47) | After |
|---|--:|--:|
| Written to the disk, in the surge's second and third minutes | 247 to 318 MB/s | 178 to 193 MB/s |
| `save_p99` | 275 ms | 19 ms |

The first of those runs also shared its cores with a build, and had a hub fail.

## What makes it safe

An entry that leans on another is wrong without it, and there are two ways to lose one.

- **A crash undoes a fold, and keeps what was appended after it.** So the writer forgets its seats whenever a journal is written anew. Seats go by
  the stream's own bits, and not by recency, so whatever comes before such a fresh start does not matter.
- **A damaged log loses a frame, and the rest is rescued.** A peer's own changes are the only ones that cannot be fetched again, so they always
  stand alone, and take no seat. Another's may then be misread, but only into a patchwork that is never shown.

Folds and replays are still judged by what the changes would take as records, because their cost goes with the number of changes.

A folder from before this is refused by name, as store format 9.
