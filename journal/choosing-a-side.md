# Choosing a side

## The problem

"Use this" put a side in the place of the whole passage. A side came from its author's seals, and the passage from the merged text, so whatever lay in the one and not the other was deleted:
a sentence typed after the outage (4 of 4 tries), a section that only the rival wrote (2 of 2), a later line that a colleague had corrected (16 of 16).
Two rounds had patched how sides are worked out, with `sequels.rs` and `asides.rs`. Each patch was one more way for a side to be wrong.

## Options

| Option | Result |
|---|---|
| Go on bringing sides up to date | 7 of 20,000 seeds still failed, and the oracle made no edit after the meeting. |
| A tally of sentences in each change | Modelled twice. Live typing defeats or floods it, and it marked 52 of 61 garbled real merges, where seals mark 58. |
| Only a preview | It asks each reader to notice a struck-out line, and does nothing for scripts. |
| **A preview, and a choice that is worked out apart from its side, or withheld** | Chosen. |

A character goes only if a rival's seal names it and it lies in a sentence of which the chosen side has another version. All else stays, or no choice is offered.
The API's `text` became the result, so a program that passes it to `settle` is made safe unchanged.

## What failed on the way

| Rule | What it deleted or undid | Now |
|---|---|---|
| If no sentence has two versions, the rival's odd one is its wording | A line that the rival added where it had also deleted: seeds 193, 459 and 311002899 | Only in an old line, in mid-sentence, or with a word in common. Otherwise withheld. |
| A deleted letter of the side comes back unless every side had it | A later delete, where the rival's wording was "…": 6 of 400 seeds | Only where a rival's wording is known. |
| Any correction by hand withholds every choice | Nothing, but "58" made "52" could no longer be made "48" | A correction of a disputed word was one more rival for a while. It is withheld again: see below. |
| All that a dispute covers may go | Added lines that a partial side left out: seed 901001415 | Withheld. |
| Two sentences that go on beyond the passage are rivals | The first word of an added line: seed 880300260 | Withheld if that tears one insertion. |
| Every side is a rival of every other | A later edit whose author had published a side: seed 5361 | A sentence that has all of a side's additions is later, and stays. |
| A sentence that the side left alone, and that is gone, is dropped | Both copies, if the rival had typed it anew: seeds 325 and 489 | The rival's copy stays. |

The price is fewer buttons. In the first 400 seeds of `--crossings`, 200 of 415 conflicts had two whole sides before, and 167 have two choices.
Most of those lost are a delete against lines that the rival typed anew: no published seal tells those from lines that it added.

## The oracle

`fuzz/settlements.rs` edits in and beside conflicts after the meeting, and then judges every choice, a settlement and its undo.

| Seeds that fail | 1018d544, of the first 100 | Now, of 3,000 fresh ones |
|---|--:|--:|
| `--crossings` | 21 | 2 |
| `--corrections` | 17 | 0 |

`latest.rs` stays: an author still publishes its latest wording. To take it out was not tried.

## The editor's own word

[What was left](bugs/a-rare-choice-takes-more-than-a-rival.md) had one root: a reader had to guess which edits came after the meeting. Whoever makes one knows.

| Proof that an edit is later | Result |
|---|---|
| The rival names a higher id of the same stream, so it had the deleted letter | Exact, but by reasoning it fails for any number that was once corrected. So it is demanded only of letters that the chosen side's own author wrote. |
| Each seal lists the ids that it deleted | Exact, but every seal grows, and stored ones lack it. Not built. |
| **The editor says so** (`seals/since.rs`) | Chosen. An edit that touches a broken seal sets one bit in its own, and a mark that a delete leaves names characters that had outlasted the merge. |

A last test by ids then withholds any choice that drops a letter of a later seal, or revives one that a mark names. It cannot know of an edit whose author did not yet see the conflict.

The oracle had let a choice delete a correction of the disputed word. It no longer does, so after "58" is made "52" the panel quotes both sides and offers Edit and Keep.

| `fuzz --crossings`, fresh seeds | Fail | Conflicts with two choices | Edited conflicts with any |
|---|--:|--:|--:|
| Before, under the looser oracle | 4 of 6,000 | 45% | 64% |
| With the editor's word, and a mark for every delete | 0 of 3,000 | 42% | 61% |

Four more failures in 6,000 fresh seeds were not of choices at all: [a returning edit had split a word](bugs/a-returning-edit-split-a-word.md).

## A side that knows only its line

One author changes a word, and the other wipes and restores the manual. The word lands at the end, and the first side quotes only its line, so it could not be chosen.

| Option | Result |
|---|---|
| Move the word when it arrives | Not built. A peer would delete and type text on a guess, and two could both do so. |
| Quote more | Not built. A seal would need the whole manual, and every wording is kept for 30 days. |
| Find the quoted words in the rival's text | Built in 8f791123, and taken out again before any release. It overwrote a line. |
| **Withhold the choice** | Stays. |

The words before and after the change had to stand in just one place of the rival's text, with as many line breaks between. The side then took that place.
In 1,200 seeds of `--crossings` from 773000000, the conflicts with two choices went from 802 of 1,583 to 914 of 1,575, and 3,000 fresh seeds passed.

But no word stands twice in those seeds. An independent test used a list of lines such as "Turn valve 37 by hand", and had the rival also change the line after the true one.
The only place that still fitted was another line, and the choice overwrote it: 1 of 74 choices. One match is no proof when the rival may have changed the true place.

A next try should only ever add text, and demand that the place reads exactly as the side did before its change. It needs an oracle whose lines look alike.

## Undo

The editor cannot take a settlement back as an edit, since the mark must return with the text. So the peer remembers its last 100 settlements, and `reopen` makes both in one commit.
They are in memory only: they quote deleted text, and history has the passage after a restart.
