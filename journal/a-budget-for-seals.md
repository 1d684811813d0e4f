# A budget for seals

**The problem.** After a return in which many had edited one document, 17 conflicts covered 99.9% of its text, the widest with 55,000 characters.
A delete in one worked out every side, and published a mark that named every run. That took up to 2 s an edit. One hub wrote 1.2 million characters of marks in a minute, and a save waited 47 s.
Six plain habits also stalled or killed a peer, each by a loop inside a loop: see the bugs that name `conflicts/costs.rs`.

**The rule.** An edit's work follows its own size. What it cannot pay for makes a mark wider, and never leaves garbled text unmarked.

## Counting

All that seals know of a text goes through `Text`, so that counts *steps*: one for each run that is found or listed, and one for 64 characters read. Reviews stop by that count, and tests compare it at two sizes.
The count is the same on every machine, so a seed still replays.

## The fence

A conflict is *crowded* at 64 seals. Nobody works out its sides, and the first edit that touches it puts up a fence (`seals/fences.rs`, `fencing.rs`).
So does an edit that would work through a conflict of over 32,768 characters or 1,024 runs which is also eight times its own size, or that deletes over 1,024 conflicts at once.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who puts it up? | Only an edit, in its own commit. Whoever has that edit has the pegs. | Reviews too. Each author would put one up, and no rule for removing duplicates was safe: three peers can each remove one for the next. |
| What does it cover? | One crowded conflict. | Also all within 80 characters. A table with thousands of small conflicts would lose all their sides. |
| An edit at its edge | Puts up a new one, so that it stays tight. Whole lines that are added there stay outside. | To let it widen to the next peg. That is left for deletes that cross. |
| Does an edit inside need a seal? | Yes, its own. | None. Another peer may settle the fence meanwhile, and then edit the same word. |
| The seals inside | Their authors remove those that are 80 characters from its edges, once they have served. | To keep them for their sides. Edits inside do not say that they are later, so a choice could undo those. |
| A restore after it has ended | The fence stays as a note. Whatever a restore brings between its pegs is fenced again. | A note for each state, as small conflicts have. That costs a line for each sitting, and a document keeps only 64 kB of those. |

A restore does not say which version it brings, and a version's time does not say whether its peer had the settlement then. So the restore of a later version is marked too, needlessly.

**A wrong guess:** that a crowded conflict needs no answers, since nobody reads its sides. `fuzz --fences`, which makes a crowd of one to three seals, failed 6 of 700 seeds by that.
An answer also widens the conflict to its own passage, such as the second copy of a paragraph. So only a wording that lies wholly inside gives none.

**Another:** a fence that was moved named the edit that moved it. Seals travel ahead of their text, so until that came the old fence had gone and the new one did not count. It now names the old one's edit.

## What it gains

One run each, with the hold on views in all but the first row. The real runs shared a machine that had no idle core.

| `blackout-quick` | `delay_p99` | `save_p99` | Bytes an edit |
|---|--:|--:|--:|
| Real, b07357ca | never | | 11.9 |
| Real, no fence | never | | 11.6 |
| Real | 38 s | 0.03 s | 9.5 |
| Real, with assertions | 63 s | 2.3 s | 12.1 |
| Simulated | 28 s | | 9.9 |
| Real, a trial with no seals: the floor | 13 s | | 5.6 |

In the return, seals had a fifth of the real peers' samples. Half of that is in finding how far a conflict reaches, which an edit does twice where that proves not to be crowded.

The index of published seals (`seals/index.rs`) took the place of a scan through a sketch of each. Text that is typed in many places fills those sketches, so that many seals met each key.

## Not done

- **A bounded number of seals for an absence.** They are still most of the bytes above the floor. To hold them back until contact would let a brief one deliver the text without them. One line for each edited stretch would mark all of that for any rival's edit inside. The first was [built later](the-bytes-of-seals.md#a-peer-that-nobody-hears), for a peer that is alone.
- **Sides and notes as background work.** A save still works those out for the conflicts that it touches, each of under 64 seals.
- **To keep a fenced passage** publishes one seal that names all of it, and the next edit there covers that with its own. Each is as large as the passage, once.
