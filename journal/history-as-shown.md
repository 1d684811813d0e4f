# History records what was shown

**The problem.** `restore --all` edits the whole fleet on history's word. [The first design](history.md) made a chapter of what entered a document's base, dated its steps afterwards, and filtered them by time.
That gave [texts that nobody had seen](bugs/history-followed-the-base.md), at [times that were guessed](bugs/restore-acted-on-a-guessed-time.md).

| Option | Verdict |
|---|---|
| Keep each change's time in the store's commit | Not built. Times would be exact after any crash, but every keystroke would cost the store more, and old copies would still be missing. |
| Date a gap at its end, or let a piece have several deleters | Not built. Each mends one case, and is still a guess. |
| Record the visible copy before it is compacted or replaced, and give each moment a range | Chosen. History is one chain that only grows. |

## The oracle

`crates/node/src/chronicle/oracle` drives the real recorder and readers through random lives of one document and of three, over a disk in memory. It draws bursts of keys, pastes, compactions that a crash undoes, new bases,
the trash, erasures, kills, power cuts, failing calls, a full disk, damage, the cap, and a clock that is set. It demands that:

- an id reads the same for ever, and versions are texts that were shown, in that order;
- every character is in a version, but for corrections within a burst;
- a time gives the text shown then, and must give one unless a fault has touched it;
- an erased secret is in no version and no file.

At first 278 of 1,000 seeds failed, some by the oracle's own mistakes. These were the recorder's:

- A single backspace never began a version, however old the character.
- After a read, a compaction that a crash undid made its changes pass for new ones.
- Ids were listed before they were synced.
- A journal with no history was played on a newer base, which invented texts, and could bring back erased ones.
- After a gap, each restart dropped the versions since.
- After damage, a serial could be given to another text.

Later it found [an unnoticed gap](bugs/a-gap-with-equal-ends-goes-unnoticed.md), [versions that were listed twice](bugs/versions-are-listed-twice-after-two-faults.md) and [half an erasure](bugs/damage-undid-half-an-erasure.md).
Once damage no longer excused everything, it showed that a change whose stamp a crash had taken lost its version if any gap came before it.

Its peer is a model with a base and a journal. Previews, old copies, orders that wait and withheld versions are tried only on real peers.
The count of usage has a random test of its own on the same disk. That also tries the one function by which every small file is written, but not their spares.

## What the oracle excuses

Each is something of which no file has a trace.

- A stay in the trash, or out of it, if the notes of both its ends are lost. Doubting every crash would refuse most restores out of the trash.
- A clock that was set back, if a crash or damage has taken the note of that, or it was by 100 ms at most, or twice between two readings. The text of either showing then counts, and an id that the files lack may be used again.
- The versions of a chapter that damage or the cap has taken, and of those around it from which no full text can be reached. The oracle reads the files to know which those are.
  It also demands that the cap takes only the oldest, only above three quarters of it, and no more than down to two thirds.
- Likewise those on a shelf whose rewriting fails midway on a full disk. An erasure must then move frames in place.

## "I cannot tell" is a failure

Three cases of an audit expect `restore --all --yes` to exit with 0 where it leaves a document alone: `newcomer_backdates_a_wipe`, `lost_data_backdates_a_wipe` and `restore_all_after_a_backup`. It exits with 1.

In each, the peer that is asked got the wipe in one catch-up, after it had joined, lost its data or been put back. Changes carry no times, so nothing on its disk says what the text was at the moment named.
In all three a wiped document stays wiped. A script that saw 0 would take the wipe for undone, so the status stays. The cases' own demand, that the document is left alone, is met.
