# History, and undoing people's mistakes

**The problem.** One key wiped a manual on every laptop in two seconds, for good, and "Do not open valve 3" lost its "not" with nobody's name on it. Cleanup exists to forget, so history cannot live in the
text engine. It must cost the link nothing and a save nothing, and `peak-short` at most 5% of processor.

## What is kept

| Option | Verdict |
|---|---|
| A copy of each text now and then | Misses a note that is typed and wiped between two copies, and knows no authors. Not built. |
| The changes themselves, by id | Needs old snapshots, purges and withdrawals to be replayed, and ties history to the engine's formats. Not built. |
| A full text, and splices forwards from it | The first plan. Every document's first compaction writes all of it: 40 MB on each of 600 peers that share a disk. Not built. |
| Splices backwards from the present text | Needs no first copy, but one gap loses all that is older. Not built. |
| **Splices with both texts, which play either way** | Chosen. A reader goes back from the present. At a gap it goes forwards from the last full text. |

A full text is written when the splices outweigh it four times, after a gap, and with a document's first chapter that comes an hour or more after its very first. So the one copy of each document is put off, not saved:
a six-minute run never pays it, and a fleet in service pays it once.

## Times

No change carries a time, and the journal was not to grow one. So the node keeps a *stamp*, an id and a time, for each change that is not a keystroke, and for one keystroke in ten seconds. A compaction joins them.
Stamps are in milliseconds, because a script writes, notes the time and wipes within one second.

A stamp's serial names a version. That keeps an id good when its changes move from the journal to a chapter, and keeps the order when a clock is set back.

**Chapters are not in order of time.** A ship's own edits stay in its journal until a cut has them, so the shore's week enters its base first. Making times rise would have dated the whole voyage at its end.
Instead the reader undoes steps into one list of pieces, each of which knows who typed and who deleted it. A text is then a filter on that list. The same list gives authors, the place to put a deletion back,
and a restore's patches, with no comparing of words.

**A crash undoes compactions**, since they bypass the log. At each start the peer names its bases, and chapters beyond them are struck out, which brings their stamps back.

## Files

A file for each document would be 1.2 million files in `peak`, and 2,000 syncs for a batch. One file would be read whole for any document. So there is one intake, and 64 compressed shelves.

## What it costs

Real peers on one machine, with the documents, rate and surge of `peak-short`, but 20 to 30 peers, and data in memory. The optimised development build, with other work keeping the load on 32 cores
between 100 and 190. One run each, and `perf` on one peer that is no gateway, for about 325,000 edits.

| | Samples, of all the peer's | The thread | Its wakings | In the peer's own turn, less applying the edits |
|---|--:|--:|--:|--:|
| First version | about 5% | 0.60 s | 6,630 | about 0.40 s |
| **Now** | 2.8% | 0.18 s | 400 | about 0.34 s |

These changes were made together, so the shares are from the first profile:

- **Chapters wait two seconds, unless the store flushes.** We had written each at once, for fear of a kill. But a compaction is itself undone by a kill until the next flush, so that is the only moment that matters.
  It is also when to sync, which replaced a sync every ten seconds. About a fifth of the cost.
- **Shelving every 8 to 16 MiB, drawn by each peer**, and not at 4. All peers hold the same edits, so all 600 would have made 64 files and synced them in the same second. Shelving was a fifth of the cost.
  The second run ended at 7.7 MB, so **it has no shelving in it**. That no longer reads the stamps back.
- **The deleted text is read where the delete finds it**, and not by a search of its own: 82 samples became 49.
- Short strings in steps are inline.

A peer in the real `peak-short` types less than these did, and has taken 5 to 8 s of processor on an idle machine. If the load here inflated nothing, 0.5 s would be 6 to 10% of that. The run itself has not been timed with and without history.

A made-up year of the median document, with 550,000 edits, on a shelf with eight like it: the newest 50 versions are listed in 8 ms, all 8,761 in 49 ms, and the oldest is compared with the present in 197 ms.
That is one run, from the page cache, without HTTP, at b400a554: `cargo test --workspace --lib a_year_of -- --ignored --nocapture`. That measurement went with the old recorder, and the present one has not been timed.

Taking 2,000 emptied documents back took 4.7 s on that machine, and they were on two other peers after 15 s: `cargo test --workspace --test processes two_thousand -- --ignored --nocapture`.

Emptying the trash of 2,000 documents of 20 kB took `data` from 58 to 18 MB, `history` from 18 to 0.1 MB, and the heap from 9.2 to 7.0 MB. The rest of `data` is one table, and was not broken down.

## Restoring twice

Sealed like an undo, two restores of 2,000 documents would be 2,000 conflicts. They are sealed like a settlement instead, so the second copy goes by itself. In seven runs of the story `restored_twice`, with twelve
documents each that were spoilt at random, every text came out single and right.

## Erasing

| Option | Verdict |
|---|---|
| Send the secret, or its hash, and cut it out | The order would spread it, or let it be guessed. A secret that was typed with a slip is in the history in pieces. Not built. |
| A motion in the ledger | An operator at sea could not give it. Not built. |
| **A line in a hidden document, which erases all of one document's history** | Chosen. It is blunt, and cannot miss. |

The order can overtake the delete, so a peer erases twice: at once, and when the delete is in its base. A search of a peer's folder afterwards still found the secret in unused pages of the table, until later writes took them.

## What the story found

`restores` demands that every saved line is in some version on its author's peer, however often it was wiped.

- **A returning ship lost the history of its voyage.** Withdrawing strikes changes from the journal, and history was only told of what enters a base. Now a chapter goes through the journal and back.
- **A line that was put back could be run into a later one.** Comparing had taken the common first and last words of a deleted line and a later one for unchanged, so only the middle came back. Words now count as common
  only within one edit.

A screenshot showed a third: putting back "1.18" beside the "1.21" that had replaced it. It now takes its place.

## Left out

- `restore --all` does not undo renames.
- A document that was given up does not show its forebear's history.
- Text that is typed and deleted again on a preview or an old copy, and then comes back in a net change, is in no version.
