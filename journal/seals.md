# Conflicts are found by seals

**Problem.** Two ships correct "45 psi", one to 55 and one to 48. Everyone read "58 psi", and nobody was told. Both correct "12 litres" to 14, and got 1414.
[The manual](../docs/conflicts.md) has the rules as they are now.

## Who can tell

| Option | Why not |
|---|---|
| The peer that merges | A hub journals changes without reading them, markers have no text, and net changes drop who deleted what. |
| Replacing whole words | "5548" is no better than "58", and two live typists would double a word. |
| Each author alone | Its laptop may be off for days after its edit is delivered. |
| **The late author says how the passage should read, and every reader checks** | Chosen. It needs only live characters, so cleanup cannot affect it. |

These were argued, not built.

## What a seal has

The first plan was a hash of the passage and 40 characters of wording. A click on a wording that is cut short would lose text, so a seal names
every run of its passage by id instead. What the author typed is read from the document, and only the older characters of the words that it touched are copied.
That also shows what a hash could not: whoever changes the inside of one paste has seen it, so a long paste is no conflict when a colleague mends a word in it.

## Wrong guesses

- **"Fresh" means in contact.** A ship's crew keep each other fresh, so an edit at sea would have been late only after two minutes. A peer must also reach a majority of the voters.
- **A wording is kept by the time its rival's seal comes.** After a short outage it is still pending. A browser test hung on that. Keeping a wording now starts a review too.
- **One side's seal is enough.** A line that is typed anew brings back a word that another deleted, and its seal is intact. Only the deleter can tell, so it publishes its own seal then.
- **A seal can go after five minutes.** That left markers in a fleet at rest, and failed `peak-short`. It now goes with somebody's next edit.
- **Answers are rare, so they can be generous.** See the cost, below.
- **Two copies of an addition lie between the same neighbours.** Diffs put them on different sides of a space or a blank line. Comparing an addition with the text
  beside it took the backports below from 32 to 35 of 35, by itself, and flagged no more good merges.

## Real merges

`rigs/merges.py`, on three real peers, before answers were shortened. A merge is *garbled* if it has a word, a pair of words or a repeated line that no version has, and counts as found only if a conflict
overlaps such a part. It is *good* if it equals the person's merge, or else git's. The figures were the same with the prompt side's author away and back.

| Merges | Edits | Garbled, found | Good, flagged | Equal to git's |
|---|---|--:|--:|--:|
| 141 files of this project's merge commits, mostly code | Words | 35 of 40 | 1 of 78 | 78 of 88 |
| | Characters | 31 of 36 | 2 of 79 | 78 of 88 |
| | Two imports apart | 20 of 22 | 8 of 74 | 77 of 88 |
| | An import after an edit | 18 of 21 | 3 of 79 | 83 of 88 |
| 37 pages of Django's manual, 4.2.16 and 5.0 from 4.2: nearly all backports | Words | 35 of 35 | 0 of 2 | 2 of 28 |
| | Characters | 32 of 32 | 0 of 5 | 5 of 28 |
| | Two imports apart | 36 of 36 | none | 0 of 28 |
| | An import after an edit | 14 of 17 | 0 of 17 | 17 of 28 |
| 119 of its pages, 4.1 and 5.0 from 4.2: real edits, but one side runs backwards | Words | 28 of 30 | 1 of 66 | 66 of 67 |
| | Characters | 28 of 30 | 1 of 66 | 66 of 67 |
| | Two imports apart | none | 1 of 67 | 67 of 67 |
| | An import after an edit | none | 0 of 67 | 67 of 67 |

In all that is 277 of 299 found, and 17 of 600 flagged. The manual is the Django Software Foundation's, from its source releases. The last rule above was added after
seeing these misses, so none of the three is held out. Git counts a change that both sides made once, and we keep it twice and flag it, which is why backports differ.
The misses that were read are neighbouring words that each side changed, and like additions at the end of a text.

A second, larger sample had 167 files of this project, and 63 and 104 pages of the manual, chosen in the same ways. It gave 425 of 456 found, and 17 of 607 flagged. The first and last sets were also run before the cut in bytes, with the same figures.
Its worst set was an import after an edit on the backports, 14 of 22. There both sides had added one paragraph, on different sides of a blank line or at the end, and `import` kept both unflagged. It now flags those: 21 of 22, and 433 of 456 in all, with no more good merges flagged.
That set is no longer held out. The worst is now an import after an edit on this project's files, 32 of 38.

A third sample is held out: 76 pages and 414 source files that two commits of this project changed side by side, before one was rebased on the other.
It gave 41 of 49 found, and 83 of 1,663 flagged. 1,538 of 1,544 equal git's. All 6 garbled pages were found, and the 8 misses are four lines of code, in each of which both sides added to one list or condition.
**Two imports apart flagged 53 of 410 good merges, where 6% is the most.** In those that were read, the two sides had changed neighbouring lines, which git also calls a conflict.
A line that is typed anew loses its neighbour either way, whether the rival replaced only the next line or this one too, and live text cannot tell those apart. Three ways out were argued, and none built:
keeping the line's end would run two wordings into one line; comparing the lines would be a guess again; and naming the deleted ids in the seal helps only once both seals have come.

Flagging neighbouring words that each side changed would find about one merge in thirty more. It was not built: each seal would name a word more on both sides, and more would break.
Both were [built later](neighbouring-changes.md), in another way.

## The two gaps

- **A changed line break** is closed: added lines must still begin and end lines. In 100,000 random merges with one side sealed (`SEEDS=100000`, in `seals/tests/mod.rs`), 76,594 words
  were invented. The seal alone left 411 unmarked, and with the rival's answer 25. In each of those a seal lacked a neighbour, and could not say how far its passage reached.
- **A laptop that is shut at once** is narrowed. An edit that is no keystroke is sealed in its own commit, and a gateway seals for a silent shipmate. In 1,200 seeds of `fuzz --corrections`,
  all 602 invented words were under a conflict in the end, and 11 times one was not while a laptop was still shut. On the build before that, seed 13296940, one of 2,000, left a word unmarked
  for good. It was not traced. Neither run was repeated after the cuts in processor time, below.
  Sending pending seals to shipmates would need a new message, and was not tried.

## Settling alike

Two readers who both choose "55" would get "5555". A settlement replaces whole words and is always sealed. Its author deletes the second of two equal copies, which every author picks alike.

## Cost

Simulated `peak-short`, one run each. Its typists put the cursor anywhere in a few busy documents, so late edits collide far more often than people's do.

| | `bytes_per_edit` | `delay_p99` |
|---|--:|--:|
| No seals | 3.51 | 2.1 s |
| Every crossed wording answers, with its whole line, and may itself be answered | 12.23 | 3.6 s |
| Answers cut to the conflict, at most three sides, and none to an answer | 6.26 | 2.5 s |
| And no seal for a brief interruption, unless it breaks | 4.45 | 2.3 s |
| And answers wait in a crowded document | 4.23 | 2.4 s |
| And no copy of live typing that was taken in, nor of context that still stands | 4.01 | 2.3 s |

The aim was 3%, and the first estimate 5%. Both were wrong. The estimate left out answers, which in the fourth row were as many as the seals, 1,623 against 1,581, and over twice as long in a smaller fleet.
It also took only outages to make edits late, whereas a surge or a lost hub made documents stale for a moment everywhere. Answers now also wait while many peers have unbroken seals
in a document. That puts most of their bytes off until after the rush, and beyond this run's end, rather than saving them.

The last row came of counting what the lines hold. Of 385,000 characters, 84,000 were copies of others' live typing: a passage at the end of a text took in all of the line that was
appended after it, again and again. Another 65,000 were answers' context, copied by whole runs of which little was deleted. Now there are 223,000, in 1,400 seals and 1,050 answers:
74,000 name streams, 108,000 are other numbers, and 41,000 are text. So seals still add 14%, and a later build with other changes gave 4.05 bytes. These would take off more, and were only argued:

| | Would save | Why not yet |
|---|---|---|
| Name a stream by its author and twelve bits | A quarter of the characters | A seal comes before its edits, so a reader would have to resolve names late, and among three years of streams. |
| Hand a late seal to the first peer ashore, which publishes it only if it breaks | The unbroken seals | It needs a new message, and that peer cannot tell a rival from a deliberate correction. |
| Publish an answer only when somebody reads the conflict | Half, in a fleet where nobody reads | Its author may be away by then. |

None reaches 3% here. This workload's typists really collide about a thousand times, and two wordings of 25 bytes for each are already 4%.

Processor time was misjudged too, and [again](what-a-seal-costs.md). The outside check never ended: a large document and its companion evicted each other's views at every late edit, and each status
loaded both. Hidden documents' views now have their own budget, a status works out no sides, and a document that must be loaded is left alone in proportion to its size.
Any replacement inside a conflict also published all its wordings again. Now only one does that keeps the passage, or words of its lines.

Stranded seals were sent whole at every change, and their document waited behind them: a voyage on a thin link failed. They now go every ten minutes once they are many.
