# Where an edit goes when it is issued again

## The problem

The check from outside found inserts on the wrong side of a neighbour, reported `exact`, twice in 910 runs. That was too
rare to study, and the fuzzer could not see it: its replica takes the peers' own re-issued edits. So we first taught the
fuzzer what the author saw. It now notes each pair of characters that an edit put side by side, and at the end demands
their order, unless one of the two is reported as `moved`. It failed 2 seeds in 10,000, at two milliseconds a seed.

An insert names only its left neighbour. Its order with the right one rests on keys, and a re-issue takes a fresh key.
That lost the order in three ways.

| | What happened | Now |
|--:|---|---|
| 1 | A carrier that lacked part of the author's old copy put a passage elsewhere. That was noticed at the last swap of copies, but not when a second withdrawal merged two old copies, and never for the edit *next to* the passage. | Every swap compares the two copies, and whatever has changed sides is `moved`. |
| 2 | Y was typed just before X, and lived. X died, and came back directly after its anchor, ahead of Y. | An edit that the fleet was showing goes to the right end of its gap. |
| 3 | The same, but Y was typed out of contact, so no carrier of X could have it. | Y is given up and claimed along with X. |

## Options

| | Seeds that fail | |
|---|--:|---|
| As it was | 2 in 10,000 | |
| 1 and 2 cured | 4 in 60,000 | All four were of the third kind. |
| Y given up by its author only | 14 in 100,000 | A shipmate handed in the old Y, which then had moved without being issued again. |
| Y given up by whoever holds it | 0 in 100,000 | Chosen. |

Giving up costs a re-issue for someone who did nothing wrong. In the fuzzer's storms it happens in 3% of the seeds. It needs
a dead edit that a member was showing, which ordinary runs do not have.

Two more were only thought through:

- **Always anchor at the right end of the gap.** It is one rule instead of two. But a ship that lost its link in the middle
  of a word, at the end of a log, would get the rest of that word after everything that the shore has appended since.
- **Keep the old key, or take the lowest that fits.** That would settle the third kind with no giving up. But a peer
  refuses a key below its floor from a stream that it does not know, which is how it tells a purged edit from a new one.

## Wrong guess

That the right end of the gap would cure everything. It cannot: the commonest case left was a race, in which the carrier
has never heard of the text that it must pass.

That only what *arrived* after the dead text need be given up. Holders get concurrent edits in different orders, so some gave
up an edit that its author kept. It left their text for two seconds, with no report (seed 6109 from outside). Having all who
hold both give it up was not enough either (`b6d84d5`, seed 7057), since its author may never have had the dead text. Holders
cannot be made to agree, short of a change that names its right neighbour. So a peer that gives up a living edit goes on showing
the old copy, as an author does. That holds up the document there for some seconds, and nothing vanishes.

## While the council is away

An old copy hid the fleet's edits until its claim was granted, which without a council is never (seed 9510 from outside). We could have
written that down as a limit, but the promise is that delivery waits for nobody. Merging two old copies was there already, for a second
withdrawal, so a **refresh** is that merge with nothing new in it.

That ran a rare path every three seconds, and 9 of the first 150 runs from outside had a wrong report. The texts were all right.

| What was reported | Why | Now |
|---|---|---|
| `moved`, for an insert that kept its place (5) | A merge stored the change with its new anchor, and that was deleted later. | Stranded changes keep their first anchors. The old copy alone says where they stand. |
| The same, after a shipmate's text (3) | The refresh had put that text on one side of the fleet's, and its carrier on the other. The insert "passed" text that nobody saw beside it. | An insert is held only to the right neighbour that it had before the first merge. |
| `exact`, beyond its right neighbour (1) | It was deleted later, so comparing the two copies missed it. But its changes arrive one by one, and it showed. | That neighbour is checked as each insert is issued. |

**Wrong guess:** that 10,000 fuzz seeds, a sixth of them with a refresh, had cleared it. The fuzzer sees a peer's text after each poll, and
a client sees it after each change.
