# One wait for a save

## The problem

A commit waited for three syncs in turn: the log, its copy, and a note that told the disk from a snapshot. Each had come with [a fix](bugs/snapshot-put-back-after-a-crash.md).
With 600 peers on one disk, [they were most of the delay](what-the-fixes-cost.md). And a log that was emptied with its copy [still passed for a new one](bugs/emptied-log-passed-for-a-new-one.md).

The two logs went in turn because an append writes again the sector that holds earlier commits, and a power cut may spoil that. So never write over a page that a commit needs.
A full page goes to its place once, and the unfinished one to two slots by turns. What was left to choose was where the second copy lives.

## The options

No single harm may lose anything, also straight after a power cut, and a file that is deleted or emptied is a single harm.
A C program wrote one page to each place, on ext4 without a journal, on a virtual disk that others were using. The first column is the median of 400 commits, in turns.
The second is the mean of the medians of 150 writers at once, one run each.

| | Alone, ms | 150 writers, ms | A power cut, and then the log is emptied |
|---|--:|--:|---|
| A bare sync | 0.91 | | |
| Two halves of one file | 0.96 | 6.3 | Loses the log |
| The same, and a second file that is synced later | not timed | | Loses the last commits |
| Two files; the copy is written out, and one sync flushes the drive | 1.04 | | Safe only where files are overwritten in place: not on btrfs or NFS |
| **Two files, synced by two threads** | **1.16** | **7.7** | Loses nothing |
| The same, with both written out first | 1.17 | | Loses nothing |
| Two files, both started, then synced in turn | 1.67 | 15.3 | Loses nothing |
| Two files in turn | 1.85 | | Loses nothing |

We had expected two files to cost 1.7 syncs, from a trial with `O_DSYNC`. With `fdatasync` they cost 1.3. So a save makes two calls and waits once, and no guarantee for a single harm goes.

A lone real peer on that disk saved appends of one character, by HTTP. Each run had 700 of each kind, in blocks of 50 in random order. The machine was overloaded, and the new build had its assertions on.

| Median, ms, and in bare syncs | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| A bare sync | 0.35 | 0.55 | 0.21 |
| d614c6e3 | 3.05, 8.6 | 4.01, 7.2 | 2.98, 13.9 |
| Paged logs and the tally | 0.89, 2.5 | 0.84, 1.5 | 0.84, 3.9 |

With syncs this quick, the rest of a save counts: a request that saves nothing takes 0.1 ms. We first took single turns instead of blocks. The bare sync's median then ranged from 0.3 to 3.5 ms,
with saves at 2.4 to 15.5 ms before and 1.4 to 1.8 after, so those ratios meant little. Neither 600 peers nor the tally by itself were timed here.

## The tally

An old disk must show as one, or a lone voter would decide from it. The tally is an empty file that is renamed to each commit's number, with no sync. Logs that are behind it are old.

- A power cut can undo the last renames. Each tail therefore has its file's change time, read back from the file system, and a restore in place must change both files.
  We first meant to use the wall clock, and to apply this after every crash. That would have made a copy of any disk on NFS with a skewed clock, and of one that gets `chmod` after a kill.
  Now it applies only if the machine or the mount has ended without a clean stop.
- We first let a copy of `data` pass if it was not behind, which is safe. Four tests, and the manual, expect a moved folder to say so. So the tally also names the folder.
  A table that alone is replaced by an equal one is no longer a copy. An older one is a reported loss, since even an empty log names its generation.
- Without times of birth it goes by [the file's handle](bugs/chown-without-birth-times.md).

## What failed on the way

- The test that tries every outcome of a power cut, and then every harm, failed twice. A commit that fills a page moves earlier frames from the tail into it. If that page was spoilt in both files, they were given up,
  though the earlier tail still had them. And the first fix took the wrong one of two earlier tails.
- A process that is forked loses its second thread, and waited for it for ever. Now whichever thread comes first syncs the copy, which also helps on a busy machine.
- With a byte spoilt in both slots of both files, the whole tail went, where format 7 lost one commit. A damaged page's frames are now still read.

## What went and came

Gone: three birthmarks with their renewal each minute, the rule for a rebuilt table, and all that the protocol knew of copies and torn frames. Come: pages, the tally, and file identities.
Without tests, 972 lines went and 1,029 came, and 285 more read format 7. The simulator no longer tears or scars a log. That is tested on the real files instead.

An empty log now takes 8 KiB, and a commit rewrites up to a page. Two cases of double harm changed. If a power cut spoils the same page in both files, a loss is reported where there may be none.
If a full page of the last commit is blank in one file and spoilt in the other, and a power cut has also undone the tally's rename, it passes for torn.

The damage trials lost nothing in 3,000 single harms, and reported no loss in vain.
