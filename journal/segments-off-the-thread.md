# Segments off the thread

**The problem.** With ten million markers, a removed laptop's saves still waited for seconds, and so did the hub's. We had [guessed](thin-old-copies.md) that the last turn was the longest, in which edits are issued again.
A profile showed otherwise. Four fifths of the laptop's thread went into `Segments::thin`, once for each step that arrived. A text of 50 kB that was typed key by key has some 100,000 pieces, and each
read of the base merged up to nine such summaries, in 0.3 s. The hub did that twice for one compaction, and coded the segment too.

| Option | |
|---|---|
| Keep a summary of all the segments | Built. A read is one decoding. It is a cache under the same kind of key, so no format changes. It costs one more summary on disk. |
| Add each new segment to that summary, and skip the groups | Not built. A late edit would then find no groups, and merge every segment. |
| Stage the segments, and summarise them in a later turn | Not built. Slots that no list names would have to outlast commits and crashes. |
| **Lend a job what it will probably need, and take its summaries if the base is still that one** | Built, for arriving steps and for compactions. If the job lacks a segment or comes too late, the thread does the work as before. |
| End a segment by its edits | Built. It ended at 105,000 *changes*, so changes of 2,000 patches made segments many times as large, and a late edit decodes several whole. |

A compaction may find a newer checkpoint than its job had, as always happens on a fast clock. It then uses the job's segments, and makes one more for the rest.
A journal of over 8 MiB is still compacted on the thread, since a job would need it all in memory.

## Figures

`many_markers.py 10000000`, real peers, one run each. The machine had a load of 50 to 160 on 32 cores, so a turn took two to five times its processor time.

| Slowest save, s, and memory, MiB | Removed laptop | Hub | Load |
|---|--:|--:|--:|
| `removed`, before | 4.2, 53 | 3.4, 55 | 90 |
| `--dark 170`, before | 3.7, 52 | 4.9, 267 | 60 to 90 |
| `--dark 170`, with the summary of all and the jobs | 0.38, 60 | 0.85, 67 | 50 to 80 |
| All stages in one run, the same build: `removed` | 4.7, 73 | 6.0, 116 | 165 |
| `day` and `removed` in one run, with smaller segments too, and folders in memory: `removed` | 1.2, 60 | 1.7, 75 | 120 |

The hub's gain in the dark is mostly that of two other fixes, [for keys](bugs/each-key-on-an-old-copy-read-all-of-it.md) and [for receipts](bugs/one-report-read-all-large-receipts.md). No change was measured by itself.

**The last two runs fail the script's limit of 5 s.** Bystanders that widened a view for a late edit waited for up to 13 s in the first, and 5.0 s in the second. For `day` alone, smaller segments took that from 13 s to 2.6 s, at a lower load.
The stages `stale`, `late` and `stalls` had no save over 0.6 s. None of this was run on an idle machine.

## What stands in the way

- **A late edit widened the view on the thread,** on every peer that had it open. That now goes [in steps](widening-in-steps.md).
- **The release of an old copy** is one turn of about 0.4 s of processor: the fleet's copy, the reissue, the view, history and the first look each read the document.
