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
