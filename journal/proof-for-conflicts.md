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
It says nothing of real merges: `rigs/merges.py` has [those rates](neighbouring-changes.md#results) only for the earlier rules.
