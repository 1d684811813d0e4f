# Marks that last, and pastes that undo nothing

**The problem.** On real peers, three plain cases lost a mark or a delete.
A paste over a whole text brought back "Never", which a colleague had deleted. A restore showed "58 psi" unmarked while the laptop that had wiped it was off.
One correction ended a conflict of several words, and left "green tapdark".

**The rule.** A mark ends only by a settlement, by the passage reading as one side had it, or by its deletion. Whoever brings the passage back brings the mark back.

## Pastes

| Option | Result |
|---|---|
| Mark a paste that undoes a delete | That was the old way. A prompt delete publishes nothing, so it needs one of the two laptops. Thirteen causes of misses were patched, and more came. |
| Narrow every edit that deletes and inserts | The page works out its characters' ids from an edit's `ids`, and would be wrong. An import types lines anew on purpose. |
| **Narrow one patch that does both, and narrow a paste in the page** | Chosen. The rule is written twice, in Rust and TypeScript. It breaks clients that count ids through such a patch. |

Lines are compared first, and then words. Inner words stay only if half of the shorter wording does, or a new paragraph would hang on an old "the".
The peer keeps no deleted text, so it cannot compare a paste with a delete that came after its `base`. It refuses that paste.

## Notes

| Option | Result |
|---|---|
| The deleter keeps the conflict on its disk | The old way. It needs that laptop, and each paste read all its kept wordings. |
| Every peer notices that a conflict has gone | Not built. Each would have to judge seals after each delete, and a newcomer would know nothing. |
| **A note in the companion** | Chosen. It has checksums of the sentence, so it can stay after the wordings go. No key reads it. |

What the fuzzer found in the first versions:

- A delete of everything "chose" the side that was empty, and its paste then passed for a new entry.
- A restored text had the sentence twice, and the wrong copy was marked. A checksum of the 256 bytes before it now decides.
- Backspace joins the passage to the next line before it reaches it. So a key's note matches by one end, on an undo or a restore.
- A settlement of one character passed for a key, and left no note.

A plain paste must bring the whole sentence. After a settlement it must also replace something, or a logger's next equal line would be a conflict.

## One mark for a passage

The first delete in a conflict used to give each garbled word a seal. It now gives the whole passage one, so what is left stays marked whether or not a word is garbled.
A first version gave that seal the correction's own id. Its author then took its new wording for a published one, and answered with it as a third side.

## What a key costs

As first built, this took `scenarios/short/no-hubs.toml` from 17.5 bytes an edit to 20.8, and from 10 million allocations to 23. Its typists edit within conflicts all the time, and never settle one.

| Change | Bytes an edit | Allocations, millions |
|---|--:|--:|
| A key in a long dispute that is already cut works out nothing, and a key's note has only short sides | 19.5 | 13.5 |
| Then, for comparison: no notes at all | 18.0 | 12.8 |
| No mark for the passage | 18.5 | 13.3 |
| No new dispute when a correction takes a seal's last character. This is kept for keys, since the mark holds the conflict. | 18.4 | 11.5 |
| No rule for two replacements | 18.9 | 12.4 |
| None of those four | 17.0 | 10.2 |

So the note of a partial delete now waits in memory until its conflict has gone, and has its sides again. Each figure is one run, and another history moves the bytes by about 0.5.

With all of that, `no-hubs` has 18.2 bytes an edit and 12.0 million allocations. The short `peak` went from 12.6 bytes to 11.3, against 10.4 before any of it.
So a key in a busy, disputed text still costs about 9% more bytes. Most of that seems to be the marks, and the conflicts of two replacements that now show. It was not cut further.

## A note for each state

A note knows a passage in one state. The note of a partial delete waited in its author's memory, so when another peer deleted the rest, the whole had none.
A new check in `fuzz --corrections` restores the text as it stood between any two people's turns. It showed the wider cause: any edit to the sentence ends a state that a restore can bring back.

| Option | Notes in `no-hubs`, and in the short `peak` | Result |
|---|--:|---|
| A note from the first edit of each sitting in or beside any conflict | 810 | 19.0 bytes an edit against 18.2, even with notes coded as numbers. The scenarios' text has no stops, so each run of typing is in some conflict's sentence. |
| Only in a sentence that ends within 500 characters. Elsewhere, from each delete. | 299 and 1,041 | One small busy document passed for a sentence. |
| A text of over 200 characters with no stop is no sentence | 202 and 526 | 18.4 and 11.7 bytes, against 18.2 and 11.3. |
| **The same, and elsewhere only from the first delete** | 60 and 264 | Chosen. 18.2 and 11.4. |
| A restore names the old ids of what it brings back | | Argued only. It is exact in any text and sends nothing, but does not help an undo, a paste or a file that comes back. Marks would have to outlast their text. |

Each figure is seed 1, with notes coded as numbers. That coding halves a note's bytes, but changes the wire, and was left out once notes were few.
Without it, and with the marks for [pieces of words](bugs/a-few-invented-words-stay-unmarked.md), eight seeds of `no-hubs` average 17.65 bytes against 17.48, and 11.3 million allocations against 10.6. Seed 1 alone has 16.5 million.
Finding a seal's characters without allocating then took seed 1 to 13.3 million, seed 2 from 8.9 to 8.3, and the short `peak` from 22.0 to 18.8, where it had 23.3 before these notes.

- A note's sides are left out while its conflict stands, unless they are short. The full note follows if the same peer deletes the rest.
- A note used to reach 2,000 characters each way, and then never matched. Where there is no stop it now ends at a *landmark*, which depends on four bytes alone.
- A note that matches by one end only is not used up. It may be of another version.
- A change that only adds notes starts no review.

## Not done

- A note is read only at the edit. A peer that restores before the note has reached it shows no mark.

## Real merges

`rigs/merges.py` on 117 merges of Werkzeug, pytest, Flask and Tornado, in its four ways of editing, with both authors back. Before and after, 283 of 284 garbled merges are marked and 1 of 114 good ones. With the shore's author away it is 281 and 3, in both.
So the rule for one line that both sides import gains nothing on this set, and costs nothing. The miss is a repeated `try:`.
