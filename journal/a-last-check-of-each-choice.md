# A last check of each choice

**Invariant.** In the result of a choice, each sentence reads as a side had it, in words that one author wrote, and no sentence of a rival's goes unless another takes its place. Otherwise only Edit and Keep are offered.

## The problem

[A choice is worked out](choosing-a-side.md) by a dozen rules, each of which was added for a seed. None looked at the result. So "Use this" could leave "5548 psi", drop both versions of a line, or join two lines.
The fuzzer's new draws, of older bases and of edits that are brought back, at once found choices that dropped the first word of a rival's new line, or all of it.

## The check

`seals/proof.rs` reads the result as a user would, and asks four things.

| It asks | Which catches |
|---|---|
| Does the text split into just the words that were placed? | Words that are run together |
| Does one author's seal name every letter at each joint of a word? | "5548" |
| Is each sentence some side's, unless it has been edited since? | Half a line, or two that are joined |
| Has each whole sentence that goes a version in the result, or a new one in its place? | A dropped line |

| `fuzz --crossings` | b07357ca, 500 seeds | Now, 600 seeds |
|---|--:|--:|
| Conflicts with two choices | 45% | 45% |
| Conflicts that were edited since, with any choice | 56% | 48% |

**What failed.** The last question first paired the merged text's sentences one to one with the result's. Where both versions of a line stand, the chosen one took the only partner, and five scripted tests lost a good choice.
A side that has deleted everything must be exempt, or a moved line could not be deleted. And a rival's few words at the end of a text are a fragment, and no line.

**Guards.** Six older ones were switched off in turn, under the scripted tests. Only that against tearing a line at the passage's edge was missed.
But the check implies just one of the other five, which withheld a choice when a partial rival had a line of its own. That one is deleted. The other four concern text that was edited since, where the check asks less, so they stay.

## Who changed what

The fourth question only counted, so [any sentence could pay for one that went](bugs/a-choice-took-a-line-that-nobody-disputed.md), and nothing asked what came back.
`seals/undisputed.rs` now compares the chosen side with each rival by ids. A letter that stands and that one side lacks was added by the other, and one that is gone was deleted by the side that lacks it.

| It demands | Which catches |
|---|---|
| A sentence comes back only if the chosen side is known to have changed it | An undone correction, delete or move |
| A rival's sentence goes only if the chosen side has deleted from it, or has changed a version of it | A line that only the rival added |
| Two sentences that share no id are versions only in one place, and if no other there is as much like either | Rows and steps that look alike |
| No word passes one that was there before | A line that is put elsewhere |

The oracle is `conflicts/whole_lines.rs` in the simulator's tests: two to five edits of a text of five lines, in five forms, by patch or import, some with lines that differ in one word.

| | Before | After |
|---|--:|--:|
| Its histories with a faulty choice | 41 of 400 | [7 of 5,000](bugs/a-rare-choice-still-touches-an-undisputed-line.md) |
| Its sides that can be chosen | 48% | 35% |
| Real peers, 1,600 documents with four edits each: faults found in choices | 25 | 0 |
| Sides that can be chosen in 500 of those, edited by files | 48% | 32% |
| And in 500, edited by the API | 56% | 43% |
| `fuzz --crossings`, 400 seeds from 910000: conflicts with two choices | 52% | 45% |
| Those that were edited since, with any choice | 48% | 46% |
| The same in `fuzz --corrections`, 200 seeds | 33% | 33% |

The real peers and the corrections ran just before the last two rules were added, which concern the seeds below. Other fixes of seals lie between the columns too.

**What failed.** A gap in a sentence's ids was first taken as proof that its author had deleted there. Old corrections leave gaps too, as does the delete of the line above. It now counts only if nothing else explains that author's seal.
Half of the words in common was too strict for lines of three words, and one word too loose, since "the" is one. They may now differ in two.
If one side deletes the first of two words and the other replaces the second, their wordings share no letter, and a good choice was withheld (seed 910098). The ids of what is gone show that they were neighbours.
Two wordings that both begin at the passage's edge need not go on with one sentence: one may be a new line (seed 910074).

## Text that was just typed

The false sides had another root. A pending seal grows while its author edits in it, until a checkpoint has the last key. In an outage it is then published whole, though the rival had had nearly all of it.

| Option | Result |
|---|---|
| Only the last check | Sides stay false, and two changes to one sentence stay unmarked. |
| Call such text a paste, whose inside is not checked | A colleague who corrects the half word at which the link died would go unmarked. Not built. |
| End the seal once another site says that it holds the text | Of the first 95 seeds, 4 failed where 11 had. That word comes every two seconds, and waits for a sync, so a cut three seconds after the last key still failed. |
| **End it also once the link has had all its packets acknowledged** | Chosen. None of 600 fails, with a pause of three seconds or more before the cut. |

The seal ends only when that matters: at a correction, after a pause, or when contact is lost. To end it at every delivery would keep a wording for every ten keys.
Its wording is kept as a paste. As typed text, it answered each conflict with the whole document, since no checkpoint shows that the rival had had it.

**Cost.** If the other site is a second ship, and both are cut off before it has passed the text on, that text crosses the shore's unsealed.
A link that goes in mid-typing needs [a guard](guarding-new-text.md).
