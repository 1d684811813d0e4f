# Changes that stand side by side

**Problem.** On [real merges](seals.md#real-merges), two imports that were made apart flagged 13% of the good ones, where 6% is the most. Nearly all had changed neighbouring lines.
And a few garbled merges showed nothing, since each side had changed another word of one line.

## Neighbouring lines

A line that is typed anew deletes the character by which a seal on the next line holds its place. Live text is the same whether the rival replaced only that line, or the sealed one too.

| Option | |
|---|---|
| Keep each old line end | Two wordings of one line would run into one. Argued only. |
| Flag only if the lines are alike, and let the rival object to the rest | "TBD" made "Ada" and "Bo" would show nothing while an author is away. Argued only. |
| Name the deleted ids in both seals, and let readers excuse the pair | The conflict would come back when the first of the two is removed. Argued only. |
| **The author of the new lines mends the seal** | Chosen. It notes which ids it replaced, on its own disk. If the merged text is just what the two changes give, it publishes the seal anew with the new neighbours. Readers need no change. |

The price is that the needless conflict shows until that author is in contact. Lines that have changed sides stay a conflict, and those were not flagged before.
So does a note whose item above was deleted, or has lost a third of its words.

| Good merges flagged, of 428, for two imports apart | |
|---|--:|
| Before | 53 |
| Mending | 30 |
| And added lines were no longer taken in twice, which was a bug | 6 |
| The same, while the shore's author is away | 49 |

## Neighbouring words

"55 psi" and "45 bar" gave "55 bar". A hash of the next word in each seal would find that with no author there, but would lengthen every seal, and could not give the late side's wording.
Instead an author publishes its own wording with that word more, if a late seal stands right beside it. Shipmates are left out, since no checkpoint says that they have seen each other's edits.
That found one more of 48 garbled merges, and flagged one more of 435 good ones.

The three that are still missed are lines of code that both sides changed in places far apart. The rig counts a line that no version has as garbled. We do not flag a line merely because both changed it, since in a manual one line is often a paragraph.

## Results

`rigs/merges.py`, on three real peers, at 8df383aa, with all three in contact. In brackets is the figure with the shore's author away, where that differs.

| Merges | Edits | Garbled, found | Good, flagged | Equal to git's |
|---|---|--:|--:|--:|
| 537 that we worked on | Words | 45 (44) of 48 | 5 (8) of 435 | 403 of 415 |
| | Characters | 44 (43) of 47 | 6 (8) of 436 | 403 of 415 |
| | Two imports apart | 32 of 32 | 6 (49) of 428 | 402 of 415 |
| | An import after an edit | 23 of 23 | 13 of 442 | 408 of 415 |
| 195 held out | Words | 90 of 90 | 2 of 95 | **92 of 134** |
| | Characters | 89 of 89 | 2 of 96 | **93 of 134** |
| | Two imports apart | 82 of 82 | 2 (7) of 94 | **91 of 134** |
| | An import after an edit | 57 of 60 | 1 of 108 | **103 of 134** |

No rule was changed for the held-out set, and its three misses were not traced. It has 23 files of merge commits in go-git's fixtures, 84 that two commits of this project changed side by side,
and 88 files of Fastify, undici and npm, each with a maintenance release and the next major one as its sides. Most are code.

**It misses the 90% of git's clean merges.** Without those 88 releases, 87 of 90 equal git's, or 89 for an import after an edit. In them, 5 of 44 do as words. We take that for backports: git counts a change that both sides made once, and we keep it twice and flag it.
They also make up 81 of the 90 garbled merges, and are easy to find, so the first column says little about hard cases.
A peer could delete the second copy, as it does for two settlements. That was not built, since equal additions can be two entries.
