# Seeds that are dense in damage

## The problem

Four of six failures in 5,000 storms came from damage, and each needed several slots of one disk to be hit at once. An ordinary storm seldom does that, and hardly ever to a peer with stranded changes.

## The draw

`fuzz --bad-disks` plays the same steps with other weights, so its histories shrink and replay like any others. It has two steps of its own.
One harms half of a document's slots together. The other lets a peer that was cut off return just until it has stranded changes, cuts it off again, and strikes.

| | Ordinary storms | `--bad-disks`, first form |
|---|--:|--:|
| Seeds in which an old copy has a lost edit | 2 failed by it in 5,000 | 9 in 300 |
| Seeds with a hole among stranded changes | not counted | 44 in 300 |

A seed took 0.22 s of a core, in the dev profile.

**A wrong guess** was that more faults lay close by. With the two below mended, its first 3,300 seeds all passed. So it was given more of the other faults, the endings with a lost cut and with a member away, and folders.

## An old copy with a lost edit

[The bug](bugs/old-copy-outlived-its-changes.md) needs both the base and the stranded changes to be damaged.

| Option | Verdict |
|---|---|
| Make the lost changes again from the old copy and the receipts. | Not built. Deleted characters have no text, so the result could differ from what a shipmate holds under the same ids. |
| Take the lost edits out of the copy. | Not built. A delete cannot be undone, for the same reason. |
| Answer the retry with `damaged` while the edit shows. | Not built. It would satisfy the judge, and leave the user looking at text that will vanish. |
| Hand the text back, and show nothing until a base comes. | Chosen. That is what a damaged base costs anyway. The copy is kept as a guide to where the surviving edits stood. |

## An `exact` that came back

[The other bug](bugs/reopened-case-revived-an-exact.md) had the usual root: a peer worked out at each read what it could have written down once.

## What it has found

All on builds around 8497f742 and ed3da832.

| Seeds | Failed | By |
|---|--:|---|
| 3,300 of the first form | 0 | |
| 4,400 of the second | 1 | [A newcomer's old copy](bugs/newcomer-kept-a-damaged-copy.md) |
| 1,600 with folders | 4 | [Orders to erase that could not be given up](bugs/damaged-document-that-no-name-leads-to.md), [a closed document](bugs/closed-document-stayed-damaged.md), and [two reports of a write-off](bugs/write-off-misreported-after-a-lost-disk.md) |
| 1,500 more with folders, once those were mended | 2 | One is [mended](bugs/root-without-its-segments-passed-for-a-base.md), and one [open](bugs/dense-storms-fail-after-a-write-off.md) |

Three of those four could happen without folders. Those seeds spare no sound copy, and few peers hold each document, so they come to a write-off or a give-up far more often.

## Checks that stay weaker

These two are from [the reader's list](changed-checks/since-the-first-release.md#weaker-than-at-d614c6e3).

| Check | Why it was left |
|---|---|
| A delete is `unchecked`, where it was `already-gone`, if a shipmate carries it and cleanup passes during a second removal. | The author would have to judge its stranded deletes before any is home. That is one more pass through every document of every return, for an answer that is already true. Not built. |
| A damaged author owes no report of an edit that a write-off kept, if none of its text is left. | Its receipt cannot show whether that edit was kept or lost, and [an earlier try](bugs/move-at-a-write-off-is-not-told-to-its-author.md) called lost edits `moved`. |
