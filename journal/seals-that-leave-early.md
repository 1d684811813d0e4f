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
