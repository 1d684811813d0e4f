# `mirror` asks who made a save

**Problem.** Where a second editor was unlikely, a save deleted a line with only a report. [To mark all of those](no-line-goes-to-a-report.md) made a conflict of 18% of a lone writer's saves, and was declined.
But a guess may not delete. So they are marked now, and the price had to come down by evidence.

## The evidence

One open editor beside a `grep`, and two editors, differ only in which process does what. It had been taken that only root is told that.
But fanotify merges all that one process does to one name into one event, for as long as nobody reads the queue, and it does so for any user. `FIONREAD` gives the queue's length without reading it.
So a length that is noted when a file gets a text says whether a writer's first act came before that.

| The saver | Counts as having the last version |
|---|---|
| Saved that version, is the only writer, and no process has read the file twice | Yes |
| The same, but it has never read the file | Only if nobody else has read an older version that the save could come from. |
| Has read it again | No: an editor may do that for a backup just before a stale save, and Jupyter has a buffer for each tab. |
| Is a new process, and has read the last version | No. **That was tried, and lost lines.** |

The last row took a writer who reopens the file down to no conflicts at all, and passed 4,000 random days. It had exceptions for `git checkout` and `rsync`, which read a file before they replace it, and those should have been the warning.
An independent test then found `vim -r`, a script that makes a backup first, and `:w!` from another buffer: [each reads the file, and saves something else](bugs/a-recovered-editor-deleted-lines.md).
No narrower form is sound, since a crashed editor may have saved before. So such a writer pays the full price.

To read a queue ends its history. So there are four, and the oldest is spent on each save that is in doubt. A load from before its start still counts against the saver, unless the save has a line that came later.

| Other ways | Against |
|---|---|
| Process ids from fanotify | Only root gets them. |
| A lease, and `/proc/locks` | It would block every open while `mirror` is stopped, and fail those that do not wait. |
| "The same process saved both" | A server is one process for all its users. |

## Where a line in doubt goes

An added line stays in the text. A reworded one is a side of a conflict, and the text reads as it was saved.
To leave that in the text too would put "45 psi" above "55 psi" after one save in six on Windows and macOS, with no way to delete it in the file, and would pile a gauge's values up.
A side could end with the next save of that place. So such a save now offers those lines again, by a second passage (`merge/edit.rs`). That stops at ten for one place, or each save of a gauge would send all its values.

## The price

Of the 240 saves that `few_saves_of_a_careful_person_make_a_conflict` draws for each habit, those that were no plain edit. The first column is of 720 other saves.

| A lone writer | Before | All marked | With the evidence | With a new process trusted too |
|---|--:|--:|--:|--:|
| Keeps the editor open | 0 | 0 | 0 | 0 |
| And `grep` reads before one save in ten | 1.8% | 7.1% | 0 | 0 |
| And before each | | 16.7% | 0 | 0 |
| Reopens the file each time | 3.9% | | 15.8% | 0 |
| And a colleague writes before 3 saves in 10 | 6.1% | | 14.2% | 3.8% |
| Keeps it open, and reads cannot be seen | 11.7% | 17.5% | 17.5% | 17.5% |

Of the 38 conflicts of the writer who reopens, 30 read as they were saved.
An editor or an indexer that reads the file after each save should cost what the third row did at first. So should a container that forbids fanotify. A gauge that any program reads has a standing conflict.
A mirror takes four of a user's 128 fanotify queues.

**Wrong guess.** That the reports say what a save must offer again. A renamed document has them under its old path (seed 41000160), and `git clean` removes them (52000069). The file's versions say it now, in `versions/offers.rs`.

## Fresh days

From seed 74000000, under the judge that excuses no report: 3,000 days with editors as processes passed, and 1,000 each with weather and with cleanings. Of 3,000 plain days, 74002092 failed.
There an editor deleted a `---`, the document was renamed, git made a new one under the old name, and the editor saved again. So its one delete reached two documents.
The judge allows that for a line that is written once, but counts the deletes of a recurring one across all documents. By reading, nothing is gone that this editor had not deleted. The judge is unchanged, so that seed still fails: `known_issue_one_delete_of_a_recurring_line_reaches_two_documents`.
