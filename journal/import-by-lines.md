# Import merges whole lines, and knows them by ids

**Problem.** `import` had three texts and no ids, so it guessed which line was which, by headings, times, labels and rare words. Each guess had a
counter-example, and eleven bugs were open or partly mended. A colleague's "shut" could go to another tank in silence.

**Decision.** A file is a replica that has been offline since its export. Its base keeps the ids of its characters, so a colleague's changes are known.
A line that the file changed is typed anew. Where both changed a line, both wordings stay, as a conflict. The merge went from 1,656 lines to 725. Pairing by heading
and by row, twins, rivals, strays, the diff by words and the record of imported files went. Ids in the base, and passages for the peer to seal, came.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Who places the hunks | The command, on a text that it reads with its ids. It sends an ordinary edit. | A request by ids. It would carry all of a base's ids each time, and a retry's receipt could not say which ids the next base has. |
| What a base keeps | The first and last id of each line, as runs. Between lines that ids pair, equal lines count as the same. | Ids alone. Old bases, an undo and a document that was given up would each need their own path. |
| Which diff | Lines that each text has once are paired first. | Myers alone. Where sections have the same lines, it takes "drop Monday, add Thursday" for three new headings. |
| An editor's own line ends | The document keeps its own. | To import them. Every line would be typed anew, and conflict with every colleague's change. |
| An import with no receipt | Refuse it. | Comparing texts, which cannot tell "never saved" from "undone". |

## Numbers

`rigs/import_merges.py PROGRAM`, on two real peers, with 1,014 merges made from the history of this project's Markdown. They are neighbouring versions, not merges that people made.

| | After a colleague's edit | Two imports apart |
|---|--:|--:|
| Of git's 508 clean merges, ours is equal | 500 | 507 |
| Of those, with a needless conflict | 2 | 18 |
| Of git's 506 conflicts, we show one | 290 | 323 |
| With a line that nobody wrote | 0 | 43, all shown as conflicts |

Git also calls neighbouring changes a conflict. Where both sides had changed the same line and the result was neither's, we showed 140 of 143, and 212 of 213. The four misses were not read.

## Wrong guesses

- **That a whole line can always be typed with its end.** A late word in the old line lands behind the new one. At the end of a document that looks like an appended entry,
  and the story `imports` found it unflagged in two runs of three. Now the last line end stays. The price is the 43 above: two imports of the last line, apart, share one end.
  Before, there were none. To type the line end *before* the last line might give both, and was not tried.
- **That steps of 8 MB are cheap enough.** Each read the document and stored the base again, so new files of 6, 24 and 96 MB took 0.18, 1.0 and 12.4 s of processor. The rest of a long
  end is now appended under one record, in 0.19, 0.56 and 1.9 s, or 0.22, 0.71 and 3.8 on a busier machine. Large changes in the middle still take steps.

## What was given up

Changes to different words of one line no longer merge. No warning comes of a heading that a colleague renamed further up. Lines that both sides add are not ordered by heading
or indentation, and two equal entries in the place of "(none yet)" count once. Both of those are named.
