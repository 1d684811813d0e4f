# The work on markers is built, and not merged

Segments have since been [ported](markers-in-segments.md), without leads. The rest of this entry is as it was written.

## The problem

While a member is away, [a peer's heap grows with the absence](long-absences.md). And a part of the fleet that has no council comes back with every keystroke.
We built an answer to both. A base keeps its markers in **segments** on disk, and no view loads them all. A **lead** shows the net change of edits that no cut has, ahead of
their originals. A ship acknowledges on a preview. Its own journal files have the designs: `markers-in-segments.md`, `text-before-markers.md` and `a-lag-that-never-ends.md`.

## What it gains

Simulated, in full, one run each unless a cell has several. All passed every gate.

| Scenario | Figure | At 9923177 | Must reach | With segments and leads | At |
|---|---|--:|--:|--:|---|
| `week-away` | `peak_memory`, MiB | 578 | 32 | 24.4 | 2b76327 |
| | `peak_disk`, MiB | 294 | 200 | 168 | |
| | MB to the ship before it acknowledges | 49 | 1 | 0.024 | |
| `no-checkpoints` | `delay_p99`, s | 552 | 10 | 6.1 | 310d06b |
| | `peak_memory`, MiB | 422 | 64 | 43.9 | |
| `heal` | `delay_p99`, s | 186 | 60 | 37, and **75**; with another seed, **60.2** | 077db56, 310d06b, 4c92adf |
| `thin-surge` | `delay_p99`, s | 87, and fails | 10 | 1.5 | 310d06b |
| `mean`, not metered | `memory_multiple` | 4.4 | 3 | 0.70 | 077db56 |

`heal`'s slowest hundredth is whichever removed peer waits longest to be admitted again, so it swings with the seed. `catch-up` was stopped after 7 of its 78 hours, with three
hours of running to go. Cut to six hours, it takes 36 MiB and 7.2 s. Turns still pass 100 ms: 283 ms in `week-away`, and 1.2 s in that short `catch-up`. The run with 30 days away was killed in its final check, on a machine of 16 GiB, and has no figure.

## Why it waits

| | Without it | With it |
|---|--:|--:|
| Fresh fuzz seeds that fail, in 100,000 | about 1 | 9, 9, 6 and 5, in four rounds of fixes |

Four rounds of 56,000 to 138,000 seeds each brought new kinds of fault, one of them a lasting difference between two peers' texts. Those are mended, but for seed 1561833875 at 13abcc9.
The check from outside, once it had a story that reaches leads, found more than the fuzzer had. Two of its findings stand, and both weaken a promise:

- Text that was deleted on a lead shows again for a while if the lead dies, and for good if the peer that carried the delete is lost.
- Every insert that was made on a lead that died is reported as `moved`, also to a member in good standing.

A right answer comes before speed, so we kept the two apart. Faults that both have were mended in both.

## What we would do next

Nearly all of those faults are in leads, and nearly all of the memory comes from segments. Merging segments first, with leads switched off, would bring `week-away`, `thin-surge` and `mean`.
We should have built them as two steps. A newcomer also still fetches 21 times the live text in a fleet whose cleanup always lags, since a base carries every marker.

## Where it is

It is commit cef4446. The merge called "Keep the work on markers in the history" has it as its second parent, and takes nothing from it. To go on:

    git switch -c markers cef4446
    git merge MERGE^1        # what came before that merge
    git merge -s ours MERGE  # so that later merges do not undo the work
    git merge main
