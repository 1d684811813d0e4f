# A last reading: four changed checks, and the proof for old disks

By a reader who wrote none of the changes. The verdicts are model-labelled. They come from the notes, the diffs and the code around them. None of these tests was built or run for it.

| Check | Verdict |
|---|---|
| [Backups of unsynced edits](backups-of-unsynced-edits.md) | As strict: the same characters are demanded. The workload is a little narrower, since this mode no longer takes a backup of a running peer that has unsynced writes. |
| [Inserts before their anchors](inserts-before-their-anchors.md) | As strict, and right in one more case. The check of notices passes single ids, so it is unchanged. |
| [Written-off deletes](written-off-deletes.md) | Stricter, for members and for others. |
| b5f3b795, in `check/survival.rs` | As strict. It fails exactly when it did, and only names a saved edit first. At most five lines now tell of unsaved ids, where any number did. |

## [The proof for old disks](../bugs/old-disk-passed-for-current.md)

| Part | Verdict |
|---|---|
| A copy among stale shipmates | Accepted. The two histories cannot be told apart, and S6 demands an answer. |
| Row 1: on no disk | Accepted. It shows that the word cannot be given, and not that its loss cannot be announced. |
| Row 2: only out of contact | Accepted for the text. The flag `confirmed` is a choice, as the file says. |
| Row 3: fetched first | A claim about the program, and no proof. No run at b5f3b795 had a `confirmed` text without its word. But the table speaks of any answer, and unconfirmed ones broke it twice: [beside a shipmate](../bugs/a-wrecked-laptop-answers-before-its-shipmate-has-helped.md), and, nearer to row 4, [beside a sound ship](../bugs/old-disks-answer-while-a-sound-ship-feeds-them.md). |
| Row 4: behind a backlog | No proof, and none is claimed. The bug must stay open. |
