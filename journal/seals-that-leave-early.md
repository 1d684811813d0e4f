# A correction leaves with its seal

**The problem.** A ship and the shore each change a digit in a short outage, and both laptops are shut. Their seals are still pending, a shipmate delivers the edit, and everyone reads "58 psi" unmarked until one laptop is back. With both running, the mark still comes a round trip after the text.

| Option | Result |
|---|---|
| Any reader that holds both edits marks the word, by ids | Argued only. Its order of arrival shows that the first author had not seen the second. The reverse needs a low clock, which only one side of the crossing finds. So a reader on the other side cannot tell a crossing from a later correction. Net changes have no order of arrival, and hubs load no text. |
| The same, and whoever edits a word that another has just changed says so | Argued only. It closes the first gap, and is a second detector that each key must feed. |
| The gateway seals for a silent shipmate | Built earlier, and dropped. It needs the outage to be noticed, and a laptop that loses its own network seals words that others are still typing. |
| Every change within another's word leaves with its seal | 27.9 bytes an edit against 19.5, and 29% more allocations, in `scenarios/short/no-hubs.toml`: 11,789 seals for 23,505 edits. |
| **Only a correction does** | Chosen. That is a change to a word with a digit, or one edit that replaces up to 80 characters. A garbled number reads as a true one, and a garbled word seldom does. |

The scenarios type no digits and replace nothing in one edit, so they do not show this cost. Each correction is one more line in the companion, and its removal.
A script that updates its own value pays nothing: of two who change one word, at least one changes another's text, and one seal is enough.

## Keeping live typing quiet

- The early copy is broken only if its own words are, so typing on after the word raises nothing.
- Reviews pass over an intact one. Otherwise two people at one sentence would be a conflict.
- Text that no checkpoint has yet gets none, since its typist may still be at that word.
- If the edit proves late, the full seal follows. If the copy has gone by then, someone has seen it and edited or settled there, so nothing is published. Without that, a laptop that came back would reopen a settled conflict.

## Real merges

`rigs/merges.py` on 70 merges of Werkzeug, in its four ways of editing. With the shore's author away, before and after, all 43 garbled merges are marked and 6 of 188 good ones. Once it is back, 43 and 7.
While it is away, 123 of 187 conflicts now have both wordings, where 74 had.

Both figures are from before the note of a partial delete was made to wait.

## What no program can do, and what is only too dear

Three promises meet here. People who type together in contact raise no conflict (K1). An edit shows as soon as it arrives, whoever is away. And garbled text never shows before its mark.

**No program keeps all three for two edits that are made at the same moment.** Ann and Bo each type a letter into one word, and neither has the other's yet. Both edits leave their laptops, with whatever a program adds to them, and reach a reader before either reaches the other author.

- In one history the links hold. A second later each sees both letters and types on. That is live typing, so the reader must not show a mark.
- In the other, both laptops are shut just after their edits have left. Neither ever sees the word, so the reader must show a mark, or not show the word.

Until those edits have left, the two histories are the same on both laptops. So the reader gets the same bytes at the same times in both, and does the same. If it marks the word it breaks the first promise in one history, if it waits it breaks the second, and otherwise it breaks the third in the other.
For a number or a replacement we give up the first. For letters we give up the third.

**That does not cover edits that are made far apart in time, or a mark that stays away while the laptops are shut.** A program could tell those from live typing, and this one does not always.

| Option | Result |
|---|---|
| One seal for each word that a typist enters, which allows its author's later keys | Reckoned only, from 1,200 runs of typing in `no-hubs` at 17 bytes a seal: 5 to 8% more bytes, and a companion and reviews for each document that is edited. It marks live typing in one word too. |
| Whoever holds an edit that has waited ten seconds seals it | Argued only. In a fleet that is behind that is every edit. To publish only the seals that break, a hub would have to load each document. |
| Each reader compares the changes in its journal | Argued only. A change does not say what its author had seen since its basis, and a net change has no basis. |

## Two later attempts

Both were built, and passed the test of letters that are changed key by key. Bytes an edit are the mean of three seeds of the short scenarios.

| A seal leaves early for | `no-hubs` | `peak` | Tests that then fail |
|---|--:|--:|---|
| Only corrections, as now | 17.0 | 10.2 | |
| Also a word of another's in which letters were deleted and typed | 20.7 | 13.7 | A slow hub no longer keeps open documents live through a rush. Two inserts stay unmarked. |
| Every change within another's word | 24.7 | 18.0 | That one, and live typing in one word is a conflict. |

Each trades one broken promise for another, so neither was kept.
