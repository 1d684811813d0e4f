# A fleet that is behind publishes no more seals

**Problem.** Real `peak-short` failed, and seals took a quarter of its processor, a third of its bytes and two thirds of its delay. Peers that fell behind published more of them, which put them further behind.

**Method.** The simulator, with a count for each reason to publish, and a build that seals nothing beside it. *Mid* is `peak-short` with 64 peers, 1,000 documents and half the load. Each figure is one run, on a machine with three to six times more work than cores, so allocations say more than seconds do.

## Why seals were published

| Seals | `thin-surge-quick` | Mid |
|---|--:|--:|
| No checkpoint had the edit after two minutes, or its document had 200 newer ones pending | 4,179 | 0 |
| It was in doubt, and any change met its line, even one that had seen it | 76 | 1,134 |
| Its peer was away or had restarted, or it went on with a late one | 50 | 574 |
| A change was proved blind | 7 | 170 |
| Objections and marks | 476 | 1,480 |
| Answers | 594 | 458 |

## When is an edit in contact late?

| Option | |
|---|---|
| After two minutes with no checkpoint | The rule before. One slow voter has the whole fleet publish everything. |
| Never, but it is then in doubt | [Tried before](what-a-seal-costs.md#passes-through-every-seal). A colleague who has seen the edit and corrects it raises a false conflict. |
| A change says what its author had seen | A new stored format, and bytes for each key. Argued only. |
| Clocks prove that the edit was seen | Only between two inserts, in a document where nobody else types. Argued only. |
| The corrector removes the false conflict afterwards | It shows meanwhile, and the same step can unmark a word that a third had garbled. Argued only. |
| **A checkpoint has the rival's change, and lacks the edit** | Chosen. It is proof, takes no byte, and also finds crossings in the first two minutes, which passed for live typing. |

**Its price.** A crossing is missed if the rival's change carries no proof of its own, and the edit gets through in the half minute before the next checkpoint. An edit that is stuck at a gateway while its laptop is shut arrives unsealed.

## What each change gained

| | `thin-surge-quick`: bytes an edit | Allocations, millions | Mid: bytes an edit | Allocations | Seals judged in reviews |
|---|--:|--:|--:|--:|--:|
| Before | 12.61 | 82 | 6.13 | 104 | 624,000 |
| No lateness by the clock, doubt ends after five fresh seconds, and reviews share a budget | 9.61 | 39 | 6.07 | 84 | 233,000 |
| No doubt for an edit after which other sites were heard; a low clock counts only near the passage; fewer and shorter marks and pairs | | | 5.80 | 85 | 221,000 |
| No seals | 8.90 | 4.6 | 5.08 | 37 | |

The first column's gain is all the clock's, and the last one's all the budget's.

`status` counted one busy document a second, whatever its size. The lab asks every peer every five seconds, so that was 250,000 loads in a real `peak-short` (reasoned). It now has a budget too. The simulator never asks, which is why it did not show this.

## Wrong guesses

- **The objections were about sentences.** Three in four were marks: one key in a long conflict gave each of up to 24 strange words a seal of its own, and the next key did so again for the words of those. Neighbouring words now share one, and a dispute needs none.
- **Ending doubt sooner would halve the seals.** It took off a tenth. Most were of edits that had left long before their hub failed.
- **A budget may always put a review off.** Answers then trickled on for two minutes after the last key. It now holds only while people are editing.

## Later steps

| Change | Gain |
|---|---|
| Removing a seal finds its line by its id, and the parsed seals follow the companion's changes by position | An edit under a published seal no longer reads every line twice. It still moves one range and compares one sketch for each seal. Not timed. |
| Bringing a wording up to date builds no sets of ids | `no-checkpoints-quick` went from 8.6 million allocations to 6.1, with the fewer marks above. Without seals it has 0.6. |

**Two replacements in one word** were made a conflict however close in time, in a095cdaf, and that was taken out again. The first rule took any stretch without white space for a word, and any two rivals for the one who deleted and the one who typed. `small-and-busy` has no white space, and its link filled until edits stopped arriving. With an end on both sides and 24 characters at most, that passed. But the test of a link too thin for the load then had 43.5 stability bytes a second, where 30 are allowed, and it passes without the rule. The cause lay in cleanup, which made a checkpoint every four seconds while seals trickled in. With that mended, the rule is in.

**Left.** In the two small scenarios nearly all work is an author's, and making a key's seal takes several times what the key does. No part of that is over a sixth. Only sealing a burst once, and not each key, would bring it near a quarter.
A return still carries the seals that were removed again: 631 of 921 in `no-checkpoints-quick`, where seals add 7% to the bytes.

## Real merges

`rigs/merges.py` on 157 files of this project's merge commits, one run each on a busy machine. The second build had the first rule for two replacements, and other work on conflicts.

| | e0289637 | With these changes |
|---|--:|--:|
| Garbled and found, of 121, with everyone back | 121 | 121 |
| Good and flagged, of 312 | 11 | 10 |
| Garbled and found while the shore's author is away | 115 | 113 |
| Conflicts with both wordings then | 322 of 360 | 202 of 349 |

The last two rows were not traced. On the rig's fast clock the old rule may have made the shore's edits late, and so published their seals.
