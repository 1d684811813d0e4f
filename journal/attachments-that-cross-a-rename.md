# Attachments that cross a rename

A ship replaces `m/a.pdf` and attaches `m/b.pdf`, while the office renames `m` to `manual`. [The manual then showed the old file and a dead link](bugs/attachments-do-not-follow-a-folder-renamed-elsewhere.md).
A file whose line has not heard of a rename of its path is a *stray*. Somebody must move it.

| Who moves a stray | Why not |
|---|---|
| Nobody: each reader lists it at the new path | A peer that holds only the new folder has not got the old folder's table. |
| Its author, as at first | That laptop may be shut for weeks, or not hold the new folder. |
| The peer that renamed | It may be away just as well. |
| **Any peer** | Chosen. But a late one would bring back a file that somebody has since deleted. |

So a move by a peer, a *step*, has a number that is a hash of the line and its new path. All later lines of that file list it, and a line that only repeats a listed step is void.
A counter of versions for each file would be shorter, and cannot tell a late step from a ship's restore that crossed an emptying.
The author goes first, after 2 s, and the others after 4 to 24 s at random, so that few do the same work.

| Rule | Seeds of 200 that fail without it |
|---|--:|
| A repeated step is void. | 18 |
| A line says the latest rename that it knew *of each peer*. One number for all let a ship's own later rename hide the office's. | 12 |
| A replaced version that has followed voids its listed line there. So the two tables may arrive in any order. | 119 |
| If the old folder still has documents, the file is listed in both. | 16 |

For the last we could have read the documents for links. But a link may be typed later, or be on another ship, and a second line costs no bytes of the file.
The wait of five minutes for the old folder to empty, and the giving up after it, are gone.

## What the oracles found

`files_follow_the_renames_that_they_have_crossed` keeps one path for each file, and applies the renames as if nobody had been apart. The oracle of faults now draws steps and four kinds of folder's rename too. It found two faults of this design:

- Adding the same bytes at a path was called saved on the strength of a step's line, which then proved void (seed 115). It now gets a line of its own.
- Deleting a stray also voided its step, if that was already listed. Somebody who saw both and removed one lost both (9 of 6,000 seeds). Now only a step that nobody here has heard of is forestalled.

After that, seeds 10,000 to 16,000 of each passed.

## What is not covered

If two people rename one folder while apart, its documents take one of the names, and `collisions` says so. A stray follows both renames if it meets them together, and otherwise only the first.
A build of wire format 19 wrote no line for the rename of one file, so a replacement that crosses such a one is only reported.
