# Promises that became weaker between d614c6e3 and b400a554

An independent reader listed 36. A failing run is no ground for a weaker promise, so we looked for each reason in the commits and this journal. The reasons are model-labelled.
Ids are those of [the list](../rigs/stories/PROMISES.md), and the commit is the one that changed the words.

- **Run**: the words followed a failing run. The promise stands as it did, and its breach is a bug.
- *Design*: the program was changed on purpose.
- *Owned up*: the fault was older than the words.
- *Editing*: a sentence went when pages were shortened, and the list kept the promise.

Three of the runs had reached the list, as exceptions to S3, T3 and A1. Those are taken out. C4 and N2 are back in the manual. The other runs added only known issues, which stay while their bugs do.

| # | Line | What changed | Commit | Reason | Grounds, and what became of it |
|--:|---|---|---|---|---|
| 1 | The list | It is no longer frozen. | 753dc47e | Design | Renaming and conversions needed new words. [A second reader](changed-checks/promises.md) agreed, but gave no verdict on 2, 3 or 22. |
| 2 | S4 | A peer passes others' edits on before it has synced them. | a7f8aa4b | Design | [For speed](syncing-only-for-promises.md). |
| 3 | T7, and all | They hold only of chosen folders. | 701416d2 | Design | [Folders](folders.md). |
| 4 | T7 | A name is one document until it is renamed or deleted. Some names are refused. | 753dc47e, 1d62521f | Design | [Names](names.md). |
| 5 | C4 | "Under three times its text" left the manual. | 23d3609d | **Run** | The commit gives no reason, but `steady_churn` was failing on it. [Partly mended](bugs/cleaned-document-takes-over-three-times.md). |
| 6 | N2 | Four bytes and 2 s left the README. | 9eaf59b3, 48e090a5 | **Run** | Real `peak-short` missed both. [Open](bugs/busy-fleets-miss-their-bounds.md), also for [bare edits](bugs/stubs-cost-over-four-bytes.md). |
| 7 | N7 | "Under 5 MB a day" went. | 6c1557aa | Editing | The table in docs/paths.md adds up to 3.9 MB. |
| 8 | S6 | "Never wait for anyone" left docs/protocol.md. | f9a7a2da | Editing | ARCHITECTURE.md keeps it. |
| 9 | R5 | An edit is also `moved` if its footing has gone. | f599a43b | Design | [Reports from receipts](reports-from-receipts.md). |
| 10 | R6 | A write-off can change a final report. | f599a43b | Design | It would otherwise say `exact` of text that is gone. |
| 11 | R7 | `position` is null once both neighbours have gone. | f599a43b | Design | A stored position [went stale](bugs/report-kept-a-stale-position.md). |
| 12 | F1 | A council of copies always needs an operator. | fef4883a, 753dc47e | Design | [Going on could fork](old-disks-without-guessing.md). It reversed a fix, so [that bug](bugs/restarted-copy-waits-for-an-operator.md) is open again. |
| 13 | A1 | The retry of a lost edit is refused. | e48dac92 | Design | [A known id never runs again](a-known-id-never-runs-again.md). |
| 14 | A3 | A `base` is too old after a sleep. | e48dac92 | Design | A sleep looks like [a revert with memory](bugs/revert-with-memory-used-ids-twice.md). |
| 15 | I2 | `import` merges only whole lines. | 5cc0a82f | Design | [Merging by words guessed](import-by-lines.md). A warning went with it, so [that bug](bugs/import-heeds-only-the-nearest-heading.md) is open again. |
| 16 | Sizes | A fleet admits 32,768 peers, not 65,535. | 621e474d | Design | [One bit of an id](old-streams.md) marks a group. |
| 17 | C2 | Deleted text stays in the history. | 2e6b2f6f, 621e474d | Design | [History](history.md). |
| 18 | F12 | An older format is converted, with no way back. | 753dc47e | Design | [Upgrading](upgrading.md). |
| 19 | Starting | A large store that was closed cleanly is not read whole. | e2045a9f | Design | [A start read 311 MB](costs-that-outgrew-the-job.md#a-start) of a folder of 54 MB. |
| 20 | Delay | Closed documents wait up to 2 s on a thin link. | d3db43e8 | Design | [To spare packets](sparing-packets.md). |
| 21 | I5 | Embedding left the README. | 23d3609d | Editing | ARCHITECTURE.md keeps it. |
| 22 | S3 | A write-off can override a partial peer's copy. | 224108b2 | **Run** | Storms with folders showed it. [Partly mended](bugs/write-off-takes-what-a-partial-peer-holds.md). |
| 23 | S3 | One storm in 5,000 lost a saved edit. | bb27580e | **Run** | [Damage had taken its only copy](bugs/untraced-failures-of-plain-storms.md), but for one in [a log that a flush emptied](bugs/flush-empties-a-log-whose-blobs-are-damaged.md), which is its own bug. |
| 24 | S5 | Deleted text can come back after damage, or a full disk and a power cut. | f599a43b, 1ebcb017 | **Run** | The second is [mended](bugs/full-disk-shows-what-a-power-cut-takes.md). The first is [partly mended](bugs/delete-is-lost-with-its-rival.md). |
| 25 | S2 | Three ways for edits to wait in contact. | bb2c61b0, 37010e76 | **Run** | [Metered crews](bugs/metered-crews-are-slow-to-find-each-other.md) and [the empty disk](bugs/silent-to-its-shipmate-after-a-lost-disk.md) are mended, and [removed crews](bugs/seals-held-up-an-old-copy.md) partly. |
| 26 | T3 | Passages can change sides with only a notice. | f599a43b, 37010e76 | **Run** | Partly mended: [concurrent inserts](bugs/concurrent-edits-change-sides.md), [old copies](bugs/members-edits-change-sides-in-old-copies.md), and [a passage that its author saw](bugs/live-edit-changes-sides-with-a-merged-passage.md). |
| 27 | R3 | An edit with an expired receipt has no report of a move. | f599a43b | Owned up | It is what was left of [an older bug](bugs/move-at-a-write-off-is-not-told-to-its-author.md). |
| 28 | A1 | Four more exceptions. | 753dc47e | Design, owned up and **run** | The refusal is 13, and the README of d614c6e3 had most of the rest as known issues. One of those came from failing fuzz seeds: [the first try that only a backup has](bugs/backup-brings-back-an-unanswered-edit.md). |
| 29 | A10 | A retry is `edit-lost` though its edit shows. | bb27580e | **Run** | [Mended](bugs/old-copy-outlived-its-changes.md). |
| 30 | F7 | Two harms can pass for a torn commit. What followed a destroyed edit is placed by a guess. | f3f755bd, 03e6ae6e | Owned up | The list of d614c6e3 had both: "a torn-looking tail" and "[passages out of order](bugs/passages-change-order-after-damage.md)". |
| 31 | M7 | `restore-council` may not finish under heavy typing. | 31c8b6ae | **Run** | [Mended](bugs/council-of-copies-is-not-restored-under-load.md). |
| 32 | C2 | Cleanup ends late with 600 peers on one disk. A discarded marker can stay on disk for two hours. | 48e090a5, 87b3034e | **Run**, and design | The first is [partly mended](bugs/peak-short-ends-with-markers.md). The second is the wait for a compaction. |
| 33 | F9 | A small volume can stay full. | 37010e76 | **Run** | [Mended](bugs/large-pastes-fill-the-disk-again.md). |
| 34 | M10, C3 | A newcomer waits for the fleet's past. A return leaves 1 KB for good. | 8529ecbf | Owned up | [Measuring an old fleet](old-streams.md) showed both. The wait is [mended beside a shipmate](bugs/newcomer-waits-for-the-past.md), and [open with none](bugs/first-at-a-site-waits-for-the-past.md). |
| 35 | F1, W1, R5 | With folders, one storm in 200 fails, advice is wrong, and a reason is doubtful. | 5f85e987, e68fdb15, 2f645ba2 | **Run** | [Those storms](bugs/untraced-failures-with-folders.md), [the advice](bugs/advice-to-reach-a-partial-peer.md) and [the reason](bugs/provisional-report-gives-another-reason.md) are mended. [A denser storm](bugs/dense-storms-fail-after-a-write-off.md) has failed since. |
| 36 | X4 | A page from another program can get into later runs. | 17fd710a | Design | It is [an older bug](bugs/browser-gave-away-the-token.md), reworded when [the browser began to keep a key](what-the-page-says.md#a-bookmark-after-a-restart). |

## Later, by design

| Line | What changed | Grounds |
|---|---|---|
| R3 | After an erasure, a report has "…" for the part of its edit that is deleted. | [It quoted the secret](bugs/erased-secret-stayed-in-the-store.md). |
| D6 | Other operators' laptops keep erased versions in their files for seven days, unlisted. | [A thief's erasure must not make its wipe final](erasures-and-thieves.md). |
