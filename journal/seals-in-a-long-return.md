# Where a long return's minutes go

**Problem.** By their short forms, `half-returns` would miss 200 s and `no-checkpoints` 552 s.

**Method.** Each simulated peer printed every message that came from another site, and each claim, re-issue and change of parent, from the moment of the return. Every figure is one run.

## What the traces showed

| Seen | Cost | Cure |
|---|---|---|
| Seals went ahead of their text. After three hours of `no-checkpoints` they were 1.25 MB, and the text 0.93. | The wait, more than doubled | None: [letting the text pass](#seals-that-let-the-text-pass) was taken out. |
| Three people who type through one peer are one author, who jumps at nearly every key. | 2.83 bytes a change | The link's coder keeps the last twelve carets that were left, each with its letters: 2.26 bytes. `peak-short` stays at 2.11. |
| A claim on some documents has a span for each burst. | Claims of many seconds, on the uplink that is the limit | A claim of over 200 spans takes in the documents that are still catching up, if that halves it. One claim with no gap then brought 700,000 edits, and was granted 10 s after contact. |
| The other gateways claimed the same ids, and won once the lock-out of 60 s had passed. Each such claim killed what had come home. | Six more grants in three minutes, and hardly any text home | A rival is left alone for as long as its changes keep coming. |
| The root took the return for load, and had the tree rebuilt twice. Each new link began with a subscription of 140 kB, one span for each burst, and a child was sent again what it had left out. | About 20 s each time | A ragged stream is named by its last id in each document. |
| The warning of a backlog began and ended in every poll, while a full batch waited for room. | 87 kB in seven seconds | It stands until that batch has gone. |

**Wrong guess:** that a peer knows a rival's claim by what it has stranded. A ship reads that claim in the same update that strands its changes, so it saw no rival, and the cure did nothing in its first run.

## Seals that let the text pass

A seal is published for each burst of typing, and most are removed again before the site is back. With no checkpoint there is no net change, so all of that crosses, at 40 bytes a change.

| Option | |
|---|---|
| Send only the seals that still stand | A net change of edits that no cut has [had too many faults](markers-not-yet-merged.md). |
| Send a removed seal as blanks | Two peers with the same edits would have different hidden texts. |
| Publish the standing seals again, in a stream of their own | About 500 kB for `half-returns` (reasoned), and each would then stand twice. |
| An open document passes seals of over 8 MiB | The rule before. It takes five hours of one very busy document, and never applied to a return of many. |
| On a thin link, all text goes first if the owed seals would take over a minute | Built, and taken out. bb2305cb has it. |
| **Seals go first, however many** | Chosen. |

**The price.** For those minutes a merged passage shows without its conflict, and an edit to it can raise a false one. The document is not called fresh meanwhile, if it comes from a parent. Towards the root nothing says so, and a link that drops just then leaves it unmarked until the next contact.
A return whose seals take under a minute is as before.

**Why it was taken out.** With it, the whole of `half-returns` met its must, at 3.0 minutes. But it bought that by showing numbers that nobody wrote, unmarked, and on a very thin link a minute is only some kilobytes of seals.
A wait is the lesser fault. The rule of 8 MiB went for the same reason. So long returns' delays that were measured between 2720a61e and bb2305cb do not hold for later builds.
The next design should make the seals of a return fewer, or mark the text that has passed them.
