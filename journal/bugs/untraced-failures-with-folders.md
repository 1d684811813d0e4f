# Storms with folders fail in ways that are not traced

- Class: wrong
- State: mended
- Found by: `driftline-lab fuzz --folders`, 10,120 fresh seeds at f26ca71a
- Test: the bugs below have theirs, and four histories in `rigs/lab/histories` the rest

Each seed was read on the build at which it had failed. Thirteen still failed at b400a554, and pass now.

| Seeds | What failed | Cause |
|---|---|---|
| 681141084, 907886072, 572439727 | An order is a guess, with no damage | [Changes died before their base had come](order-guessed-in-an-arriving-document.md). |
| 2639321007, 3574869453 | No rest while a member is away | [A drop waited for an absent voter](drop-waits-for-an-absent-voter.md). |
| 2216643279 | No rest | [Camps stayed with a revoked hub](camps-stay-with-a-revoked-hub.md). |
| 717557829, 4165856952 | A wait with no reason | [Joining a folder gave none](joining-a-folder-gave-no-reason.md). |
| 266346250 | The same | [A newcomer at a silent site](newcomer-waits-with-no-true-reason.md). |
| 971130203, 3121760644 | An `unchecked` report is told to no client | It was quiet, and a write-off in a dropped folder changed it without a look. A write-off now ends the quiet of every edit that it covers. |
| 864801618 | An unnamed loss on a sound disk | An empty disk had joined without a document, and stood for a write-off. It never had a base there, so it now reports none as lost. |
| 4036450089, 170326468, 1060697835 | A give-up does not end the damage | Seals were among the damaged. In the last two they had outlived their document, which c9b259cb mended. Reading on found [three more](damaged-document-that-no-name-leads-to.md). |
| 1366516862 | An edit is named as lost on a sound disk | A write-off took an arriving folder for damage. That was mended before. |
| 971130223 | Advice does not end a wait | The lab's operator left out a voter that had chosen few folders. That was mended before. |
| 3149603320 | A history differs from a read | [The judge's](../changed-checks/history-of-a-holed-journal.md). |
| 2639320995, 1303906610, 266346580, 4278558524, 4116187741 | Various | [The judge's, or its operator's](../changed-checks/storms-with-folders.md). |
| 3470223817, 3103356159 | No rest | [The storm destroyed every ledger](../changed-checks/storms-with-folders.md), beyond its own bound. |
| 1662553214 | No rest, though all four peers agree and state no wait | Only a folder that is neither joined nor dropped can do that. Which was not found. The seed passes since b400a554, and such a join now states a wait. |

The cures for 971130203, 3121760644, 864801618 and 717557829 were made by reading their traces. Those seeds had another history by b400a554, and the first three have no test.
