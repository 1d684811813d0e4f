# One bad sector should lose nothing

All figures are **real**, on one machine with 32 cores that was busy with other work. Times are therefore rough, and counts of bytes are not.
This is about the bytes. What a peer does about those that are lost all the same is in [mending in place](mending-in-place.md).

## The problem

The manual said that only an edit whose own bytes are damaged is lost. `make damage` gives a ship 5,000 unsent keystrokes and then
damages one place in its files, 1,000 times for each kind.

| Trials that lost no keystroke | Flipped bit | Zeroed sector | Unreadable sector |
|---|--:|--:|--:|
| At 9923177 | 839 | 294 | 14 |
| **Now** | **1,000** | **1,000** | **1,000** |

Our checksums were large, so a bit cost a whole extent. A commit's second copy, its seal, lay right beside it, so a sector took both.
redb's header and tree had no second copy at all. And EIO was taken for passing trouble, and tried again for ever.

## The options

| | Cost | What one sector of the table then loses |
|---|---|---|
| A checksum for each entry, and a reader that finds the next | 7 bytes on a keystroke of 7 | Some hundred entries. Or everything, if it is redb's header or a root. |
| Blobs that describe themselves, and a scavenger | The same, and a list at each flush of which are live, since free pages look alike | Some hundred entries |
| Our own table in place of redb | A cleaner and an allocator to write and tune | What we chose to make it |
| Every blob twice | Twice the table, and twice each flush | Nothing. Or everything, as in the first row. |
| Parity for each 16 neighbouring pages | 6% of the table, and up to twice the writes, since a flush is scattered | Nothing |
| **Parity for every 61st page, beneath redb** | 244 kB and 0.1% of the table, on disk and in memory. At most that to write for each flush, and two more syncs. | **Nothing** |

The first and last were built, and the other costs are on paper. We kept both. Parity does not care what a page holds, so it needs to know nothing of redb.
Blocks are for what gets past it. Others' keystrokes share one checksum for 256 bytes, which costs 3% and not 100%.

Two small additions make parity go further. If two pages of a stripe are damaged, each choice of 512-byte sectors is tried against the
checksum. And a CRC says which bit has flipped, if it is just one, so a bit in every page at once is mended too. We had
[turned that down](base-and-journal.md) for whole blobs. On one page, only 1 in 130,000 cases of worse damage passes for a flipped bit, and redb's own checksums then catch it.

For the log we wrote 500 commits of 1 kB, three times in turns.

| | Bytes written for each | Median time |
|---|--:|--:|
| The log alone | 5,095 | 0.29, 0.11, 0.14 ms |
| **And a copy that is not synced** | 6,103 | 0.38, 0.14, 0.17 ms |
| And a copy that is synced each time | 10,190 | 1.61, 0.42, 0.46 ms |

Small syncs are what [filled the disk at the peak](one-disk-for-600.md), so at first we synced the copy only every 30 s, unless the peer could reach nobody.
That [lost saved edits](bugs/damage-passed-for-a-torn-write.md), and now every commit waits for it. The copy replaced the seal. Its length also says how much was confirmed.

## What it costs together

Three peers, 1,000 documents of 20 kB, and 80,000 appends of 120 characters in 100 s. One run of each build, side by side.

| | Before | Now |
|---|--:|--:|
| Written by a peer that only receives | 43 MB | 56 MB |
| Written by the author | 146 MB | 136 MB |
| The receiver's table, with parity | 33.2 MB | 33.9 MB |
| Its logs | 5.6 MB | 10.9 MB |
| Its start | 0.28 s | 0.35 s |

The author's figure goes by how many edits shared each sync, and shows only that the difference is lost in that. The receiver's 29% is nearly all the
copy of these long edits. Keystrokes should cost less, since their syncs outweigh their bytes. We did not run the peak on 600 processes again.

## What is left

Parity was [out of date during a flush](bugs/parity-was-stale-in-a-flush.md), and is now kept twice, which doubles its size on the disk.


Past parity, five pages of 78 cost the whole table. [Now a page costs at most the values in it](bugs/one-page-past-parity-cost-the-table.md). The loss is reported, the file is kept,
and `doctor --salvage` gives its text as fragments. On a real ship without parity or copies, a flipped bit cost at most one keystroke, and 8 of 109 sectors of the table cost 150 to 1,100.

## A full disk

Two suspicions proved true on a volume of 48 MiB.

**A peer that filled its volume with markers stayed full**, in three runs of three, since purging needs syncing and writing. Now it refuses edits
while less than 16 MiB is free, or less than its data takes if that is smaller. We chose that over a reserve file, which every peer would pay for always.
It was not enough. With one long journal, 1 run in 10 still stuck: a fold wrote most of the journal again, ran out of room, and the table kept
every block that it had taken. Giving those back left 1 in 30, probably where the flush just fitted and left nothing for the log. So a full disk also compacts the table. Then 60 of 60 recovered.
Others' edits could still fill a volume, and [now wait for a checkpoint](bugs/others-edits-fill-the-disk.md).

**A read that shared a turn with the commit that failed was failed too.** It is now put to the stand-in that serves reads meanwhile.

## The small files

A flipped bit in `key` made another, valid key. It now has a checksummed spare, as have the settings, the token and the contacts. People edit those, so
a difference counts as damage only if the file is no longer text, or its inode says that nobody wrote it. A key that is nearly the same is damaged in any case.
A damaged `birthmark` needs nothing: the peer takes its data for a copy, which is safe. So does a damaged `format`, which is written again.

## Wrong guesses

- **That parity could always be believed.** Parity that has been zeroed says that every page should be zeros, and in a small file it can "mend" them all. Parity
  from another day mends some pages back and not others. So the first is refused, and where only some pages can be mended, redb is first asked whether the file is sound as it is.
  That was not enough: after a small flush every page can be "mended", and the table went back to that day in silence. It now counts its commits, and the newer of the two wins.
- **That redb cannot open a file with a zeroed page.** Half of our first trials lost the whole table. That was its debug assertions, which walk the tree. They are now off in tests, as in a release.
- **That 24 MiB was the safer margin.** A peer with 20 MB of live text on that volume then refused edits for good, with 18 MB free.
