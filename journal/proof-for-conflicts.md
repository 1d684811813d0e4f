# Proof for conflicts

**Problem.** Independent tests found false sides, text that a peer deleted by itself, and garbled merges with no mark. Each came of a guess: that merged text was what an author had,
that equal text was a copy, or that an edit in contact had been seen.

| Question | Chosen | Rejected |
|---|---|---|
| [When is a side whole?](bugs/a-side-stood-for-more-than-its-author-had.md) | Its seals reach both ends. | Copying the whole passage into each seal. An author cannot know how much a rival will replace. Argued only. |
| [When may a copy go?](bugs/a-peer-took-typing-for-a-second-copy.md) | Two records name equal, untouched texts. | Going by position, since peers can see two orders. |
| [What marks a delete that a restore undid?](bugs/a-restore-undid-a-delete-made-at-sea.md) | An author's dispute. | Letting late edits follow a map of old ids, since peers would differ by order of arrival. Argued only. |
| [What is live typing?](bugs/imports-and-metered-edits-passed-for-live-typing.md) | A change that shows no sign of being blind, or that comes while its rival is still typing. | Every blind change. People who type together would raise conflicts all the time. |

## Cost

The simulated test of a link that is too thin has ships minutes behind, and 10,000 late seals.

| Rules | Answers and objections | Bytes for each edit | Council's bytes a second |
|---|--:|--:|--:|
| Before | 474 | 8.82 | 23.6 |
| All but that for sentences | 842 | 9.13 | 25.5 |
| One objection for each changed word of a sentence | 2,279 | 10.12 | 37.4 |
| One for each sentence, within 200 characters | 1,309 | 9.51 | 28.7 |
| **The same, within 80** | 1,125 | 9.32 | 26.7 |
| The same, within 40 | 995 | 9.23 | 25.6 |

With 200, later changes took the last figure to 30.3, over that test's limit of 30. So the two ends of a long sentence are not compared.

`fuzz --crossings` aims both changes at one line. There, 4,781 of 14,946 merges that equal one change after the other show a conflict. That counts each pair within one sentence, which is meant.

Seals for undo, for pastes that cross, and answers with an author's later edits made the first table's figures 1,332, 9.60 and 29.0. Other changes to the protocol came at the same time.
When every key that took over an unconfirmed seal was late, `small-and-busy` published 450 seals and filled its link. Leaving typing out, it publishes one.

## The oracle

It also draws undo, removals, metered links, and several changes by each author with restarts between them. Of 20,000 seeds from 849747411, 12 fail, and each has more than one change by some author:
six sides that nobody had, one that lacks a word, four deleted words that are back unmarked, and one unmarked line. 2,502 of its 7,948 good merges show a conflict.

After [those](bugs/settling-deletes-shared-text.md) [causes](bugs/a-restore-undid-a-delete-made-at-sea.md) were mended, 7 of 20,000 fresh seeds from 634000000 failed, and two later fixes mend two of those. So the aim of none is missed.
In 2,000 seeds from 523000000, 687 of 2,284 good merges show a conflict, which is the same share as before.

## Real merges

`rigs/merges.py` on real peers, all in contact. `rigs/release_merges.py` made the merges from source releases: a maintenance release and the next major one, or the releases before and after a base.

| Merges | Edits | Garbled, found | Good, flagged |
|---|---|--:|--:|
| 467 that we worked on: pytest, Flask, Celery, aiohttp, go-git's fixtures, this project | Words | 179 of 186 | 1 of 196 |
| | Characters | 172 of 179 | 2 of 197 |
| | Two imports apart | 98 of 105 | 6 of 192 |
| | An import after an edit | 64 of 72 | 4 of 217 |
| 356 held out: Sphinx, Scrapy, libgit2's fixtures | Words | 221 of 222 | 2 of 77 |
| | Characters | 209 of 221 | 2 of 78 |
| | Two imports apart | 106 of 107 | 3 of 82 |
| | An import after an edit | 98 of 100 | 1 of 94 |
| 81 held out until after that: Werkzeug, urllib3, Tornado | Words | 22 of 23 | 0 of 41 |
| | Characters | 23 of 24 | 0 of 41 |
| | Two imports apart | 5 of 8 | 0 of 41 |
| | An import after an edit | 4 of 6 | 0 of 41 |

That missed the aim of 99%, and kept within 6%. Ten misses of the second set had a conflict of no width at the end of a line. It now takes in the space before it, which makes 219 of 221.

Four misses of the first set were read, and are sound merges (model-labelled): each side added a common line such as `else:` in another place, which the rig counts as a repeat where it has no merge to compare with.
The rig is unchanged. The other misses were not traced, and some have a section twice.

[A rule for repeated sections](bugs/real-merges-can-go-unmarked.md) came next. The first set below is what it was made on. The second was run once, afterwards, and has few good merges.

| Merges | Edits | Garbled, found: before | After | Good, flagged: before | After |
|---|---|--:|--:|--:|--:|
| 385: Django 4.2, pytest, Werkzeug, urllib3, this project | Words | 251 of 258 | 258 of 258 | 3 of 89 | 3 of 89 |
| | Characters | 240 of 247 | 247 of 247 | 4 of 94 | 4 of 94 |
| | Two imports apart | 229 of 232 | 232 of 232 | 7 of 82 | 8 of 82 |
| | An import after an edit | 139 of 148 | 150 of 151 | 9 of 138 | 5 of 138 |
| 67 held out: Sphinx 5, Celery 5.2, Flask 2.2, Django 3.2 | Words | | 65 of 65 | | 0 of 2 |
| | Characters | | 65 of 65 | | 0 of 2 |
| | Two imports apart | | 58 of 58 | | 0 of 1 |
| | An import after an edit | | 31 of 32 | | 0 of 20 |

So 219 of 220 held-out garbled merges are found, and 20 of 426 good ones in both sets are flagged. Two imports apart are over 6% by themselves. In most of those git has a conflict too, or both sides added the same lines.
While the shore's author is still away, 870 of 888 and 217 of 220 are found.
