# What was taken out of the work after b400a554

**Problem.** The work that followed b400a554 mended some thirty bugs, two of them losses. It also brought a feature and much speed work, and one piece of that weakened a promise. It never landed, and came to us as one change with no history.
We now only mend bugs, and each mechanism that stays is one more to audit.

| Option | |
|---|---|
| Go on from b400a554 | Loses the fixes, their tests, and the one judge. |
| Keep it all | Keeps a way to lose 15 commits unreported, and about 1,500 lines that nobody independent has tried. |
| **Commit it whole, and then take the rest out** | Chosen. cfa235d0 has the code of all that is listed here, for when speed is our aim again. |

Packets that pass a typist's sync, usage written in place and the hub's coder have since [come back](the-peak-and-the-disk.md).

## Taken out

| What | What it had gained |
|---|---|
| [`driftline stick`](sticks.md) | A feature. |
| [Padded commits, logs that are written over, usage written in place](what-a-commit-asks-of-the-disk.md) | With the next row, real `peak-short` had a `delay_p99` of 2.3 s in two runs of three, against 3.1 to 3.6. But three faults at once could hide the loss of 15 commits. It is one again. |
| Packets that pass a typist's sync | See above. It also made every read of a document by a link a place where an unsynced edit could leak. |
| [One coder for a hub's children](one-coder-for-a-hub.md) | The hub's processor. |
| Remembered carets and pasted runs in the coder, and [tips in a subscription](seals-in-a-long-return.md) | 2.26 bytes a change against 2.83 where three type through one peer, and 20 s for each new link in a long return. |
| [A root that stands against its leader](a-leader-at-the-root.md) | `dark-hubs`: 5.4 s against 11.9. |
| A deep tree's last layer under one branch, and the survey of pastes | `mesh`: 8.3 s against 9.0. |
| A start after a kill that trusts its table unread | The time of that start. |
| Fast paths for ASCII in search and in `text_at`, and a reserved buffer for blobs | Not measured apart. |

The manual's figures for those scenarios are again b400a554's.

## Kept, though it makes something faster

| What | The bug that it cannot be parted from |
|---|---|
| A host names shipmates to a newcomer | [A newcomer read nothing for four minutes](bugs/newcomer-waits-for-the-past.md). |
| `recovery/large_returns.rs` | Rival claims killed what had come home, so a large return made no progress. |
| Packed ids in epochs, and `/v1/holdings` written as it is sent | Memory that grew with a fleet's age, and not with its text. |
| The seals' sketch, and `hidden::for_each_line` | [Seals made each key 24 times as dear](bugs/seals-make-each-keystroke-dear.md). The fixes to conflicts were written on top of them. |
| `apply_telling` | The fixes to history were written on top of it. It walks a delete once, where the old code matched two walks by position. |
| No second compaction in vain | [A journal was read again and again](bugs/compactions-in-vain.md). |
