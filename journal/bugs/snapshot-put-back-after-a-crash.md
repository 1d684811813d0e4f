# A snapshot that was written back in place after a crash passed for a restart

- Class: wrong
- State: mended
- Found by: an independent tester of the operator's tools
- Cases: `rsync_of_a_snapshot_passes_for_a_restart`, `rsync_of_the_voters_snapshots_forks_the_fleet`, `rsync_skips_a_note_of_the_same_second`, `snapshot_of_the_drive`
- Test: `a_snapshot_that_is_written_back_in_place_after_a_crash_is_a_copy` and `a_snapshot_from_just_before_the_last_edit_is_a_copy_though_it_is_put_back_without_its_times` in `crates/daemon/tests/processes/chores.rs`

**How it showed.** A running peer was backed up by a snapshot, crashed, and was restored with `rsync -a --inplace`. It called its old text `confirmed`, and decided alone. Three voters that were restored so forked their fleet.

**Cause.** The birthmarks and `format` had not changed since the start, so the tool skipped them, and the table kept its birth.

**Fix.** At first there were two signs, each with a test in `crates/node/src/folder/storage_id.rs`.
The note is made anew every minute, so any tool that puts back an older snapshot writes over it.
And a write sets a file's two times together, so a log whose inode changed over two seconds from its last write was put back with its old time.
The note lists such changes that it already knows of, so that one restore, or a `chmod` after a clean stop, does not make a copy of every later crash.

That left a snapshot from the last minute before the crash, written in place by a tool that skips equal files and keeps no times (`rsync -r --inplace`).
So a third note, `birthmark.latest`, is made anew after every commit, before anyone hears of that. It takes one sync, after it is renamed. If a power cut spoils it before that, the other two stand in.
A rollback beneath the file system remains [another bug](old-disk-passed-for-current.md). If the note cannot be written, as on a full disk, the peer goes on with the old one.

**Cost.** A third sync and a new small file with each commit. On a busy ext4 disk the median save took 17 to 21 ms, where it had taken 9 to 12. Without that sync it took 15 to 18. With 600 peers on one disk, `save_p99` nearly tripled: see [below](#with-600-peers-on-one-disk).
On a disk so busy that `save_p99` was 2.7 s, one real run of `smoke` ended with markers left, as runs without the note have on such a disk. Four runs beside a build without it then passed, with `save_p99` at 0.3 to 1.5 s against 0.2 to 1.2.
A `cp` of a running peer's folder can now meet a file that vanishes. Three small files are written and synced each minute, and the peer stands still for that. A `chmod` or `touch` of a single log counts as a copy after a crash, as `chmod -R` did already.

**Independent reading,** before the third note. On real peers, a lone voter under load was killed 27 times, also after pauses, after `chmod -R` at rest, and twice just as its note was renewed. It never took itself for a copy, and kept all 899 saved edits.
Nor did it on a volume that stayed full for over a minute. Snapshots that were put back by `rsync -a`, with and without `--inplace`, `-c` and `--delete`, were seen as copies, and so were those by `rsync -r --inplace` after a minute.
Nothing was found. Power cuts were not tried, nor file systems other than ext4 and tmpfs.

**Independent reading,** of the third note. A lone voter under load never took itself for a copy, and lost none of 7,400 saved edits: in 202 kills, emulated power cuts, full disks and failing syncs, 55 more cuts during a start, and 63 power cuts beneath a real ext4.
Two snapshots still passed for restarts under `rsync -r --inplace`, and both are mended:

- One from the second of the last commit, since `rsync` skips a file of the same length and second. A note's length now shows the millisecond (`the_notes_of_one_second_differ_in_length`).
- An image of the drive. Only the note's name was synced, so the image had it blank, which counts as damage. Now the file is synced instead of its folder, and a journalling file system takes the name with it. Only a case that needs root shows this.

By the code, an image that is taken between a note's renaming and its sync can still have it blank. A fourth sync would close that. File systems other than ext4 and tmpfs were not tried.

**Independent reading,** of the note's length and sync, at d922c34d. Two lone voters under load, one on ext4 and one on tmpfs, were killed 217 times: at random, on sight of a draft, just after a renaming, after a pause, and during a start. 30 kills left a draft behind.
Neither took itself for a copy, and no saved edit was lost or doubled, of about 10,600. A `cp -a` of each was then seen as a copy, and `rsync_skips_a_note_of_the_same_second` holds.
Nothing was found. A kill cannot show a missing sync, and this reader tried no power cut beneath a real file system, nor an image of the drive. By the code, the gap before the sync is there as described.

## With 600 peers on one disk

The third note came with 89b42b64. The commits below ran in turns, three times each, on 32 cores that ran nothing else, by `driftline-lab run FILE --mode real`.
The file was `peak-short.toml` with `duration = "45s"`, and its six events, in order, at 2, 4, 8, 14, 25 and 30 s, for 24, 12, 3, 6, 15 and 10 s.
The surge is then a third of the run, where it was an eighth, so these figures do not compare with those of the whole scenario.

| | Before, 14b8a757 | After, 4f671819 |
|---|---|---|
| `save_p99`, ms | 249, 295, 219 | 595, 724, 834 |
| `delay_p99`, s | 6.0, 6.2, 5.6 | 9.6, 8.7, 11.3 |
| `delay_p50`, s | 1.4, 1.4, 1.3 | 2.4, 2.5, 2.8 |
| `bytes_per_edit` | 4.36, 4.41, 4.59 | 5.10, 5.18, 5.15 |
| `cleanup_lag`, s | 65, 67, 66 | 69, 72, 71 |
| Processor, s | 1,991, 1,686, 1,653 | 1,728, 1,727, 1,773 |
| Gates | passed three times | passed three times |

By the medians, `save_p99` is 2.9 times what it was, `delay_p99` 1.6 times, and an edit takes 17% more bytes. The processor's time is within the old range.
The two are 37 commits apart, and 287b1068 and 2eaeb763 among those touch the feed and the packets. So the note is the likely cause, but it was not timed alone, and the cause of the bytes was not sought.
Not timed either: the whole of `peak-short`, a disk for each peer, and 75149033, which syncs the note's file instead of its folder.
