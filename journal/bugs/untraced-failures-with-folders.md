# Storms with folders fail in ways that are not traced

- Class: wrong
- State: open
- Found by: `driftline-lab fuzz --folders`, 10,120 fresh seeds at f26ca71a
- Test: none

Each may be the product's fault or the judge's. These three still failed on a build from just before a6b8b414. `--shrink` works on them.

| Seed | What fails |
|---|---|
| 2639320995 | A peer acknowledges a checkpoint, and does not show an edit of it. Shrunk to 10 steps: it had read of a give-up, and lacked only the closed document's seals. That looks like the judge's fault. |
| 3149603320 | A history ends with another text than a read gives. Its journal had just been made unreadable, which [the judge has since allowed for](../changed-checks/history-of-a-holed-journal.md). |
| 681141084 | A peer calls its order a guess, though its disk was never damaged. So did 907886072 and 572439727. |

Seed 1303906610 passes now, but its history as shrunk at 9e573b87 still fails: a peer had written-off text, and reports no loss. That peer had been silent, and an operator had restored the council without it.
It reported the loss within a second of reading of the write-off, so it seems to be judged too soon.

These were not run again, and later fixes may cover some.

| Seeds | What failed |
|---|---|
| 1662553214, 2639321007, 4036450089, 3574869453, 971130223, 3470223817, 170326468, 2216643279, 3103356159 | The fleet did not come to rest. |
| 4278558524, 971130203, 3121760644, 1366516862, 864801618 | A report or a loss that the judge calls untrue. |
| 4116187741, 1060697835, 717557829, 4165856952 | A wait with no true reason, or one that outlasted its advice. |
