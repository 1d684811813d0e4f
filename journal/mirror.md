# `mirror` cannot know which version an editor has

**Problem.** `mirror` rewrites a file that an editor may have open. The next save lacks the colleague's lines, just as if its user had deleted them.

| Option | Against |
|---|---|
| Keep every version since the last save, and merge against the nearest | A log has a version each second. And someone who ticks two of the three boxes that a colleague ticked is nearest to the wrong one. |
| Watch who reads the file | An indexer reads it too. |
| Make a conflict of every undoing | Every stale save would trouble the whole fleet. |
| **Remember which lines each update wrote and took out** | The user cannot delete a colleague's newest lines there, and is told to use `edit`. |

Only the last was built. It rebuilds the base that the save could have come from, and merges as `import` does. The record is in the base, so a kill cannot part the two.

Alone, that rule would make a conflict of every change to a line that a colleague wrote last week. So a save that has one of their new lines of 20 characters counts as having seen all up to then.
That is a guess: it is wrong if the user typed that very line at the same place.

**Wrong guess.** At first only the hashes of removed lines were kept. A stale line beside a changed one then came out on its wrong side, so each now has its place too.

**That guess lost text, and is gone.** A moved line, an undone delete or an equal entry passed for proof, and exports, saves, the trash and a reused name cleared the record.
A base now keeps all versions of its path as one list of line hashes (`files/versions`). The nearest version only decides which lines are new. A line may be deleted only if an earlier
save had it, and this save keeps that one's own change.
On Linux `echo >>` can be told from a save, since emptying a file drops a private copy of its page.

**The price** is a conflict at every stale save, and some needless ones. `few_saves_of_a_careful_person_make_a_conflict` has a person load the file anew before each save, and change one or two lines at random.
These saves did not go in as they were:

| | Alone | A colleague writes before 3 saves in 10 |
|---|--:|--:|
| The old guess, which only told its standard error | 0 of 360 | 7 of 360 |
| Versions, where any line typed in the folder may be deleted | 9 of 1,200 | not counted |
| Versions, where such a line needs evidence too | 25 of 1,200 | 58 of 1,200 |
| And a colleague's line needs a trace, and a rewording must be nearer | 30 of 1,200 | 93 of 1,200 |
| And an old line outweighs one new one, and comes back only marked | 30 of 1,200 | 96 of 1,200 |
| **And a line that an editor has moved stays the same line** | 28 of 1,200 | 93 of 1,200 |

The second row let one local editor delete another's new line, so it was given up. A lone writer now gets a conflict on deleting the only new line of the last save while changing something else: a second editor leaves the very same bytes.
To demand full proof there would make one of every reworded line and every undo. So those count as evidence, though they are none, and [the random days](../docs/files-internals.md#random-days) excuse them.

**Wrong guess.** At first a moved file's lines all counted as a colleague's, and a block with two changes as a second entry of a form. So two corrections after a rename doubled the whole document, under a conflict.

**That a save follows another was still a guess.** A cherry-pick keeps that save's change on an older text. So a colleague's line now also needs a *trace* in the save:

| Trace | Why an older text cannot have it |
|---|---|
| A correction of the line, or the line in another place | It would take a like entry at the same place, as well as the repeated change. |
| Another line from the same update | No version of the file, and so no commit, has one without the other. |
| A later line from outside, right beside it | A patch that adds that one does not apply without its neighbour. |

To demand a conflict for every deleted line of a colleague's would be simpler. But then no line could ever be deleted from a document that came after the mirror's start.

**Two editors in one folder cannot be told from one person** by their bytes. The system could tell only by which process writes. `fanotify` names that only to root, and a lease makes every editor wait for the mirror.
Reads prove nothing, since `cat` reads too. So the rules for lines that were typed here were guesses, until [loads were counted](counting-loads.md) after all.

**Polling.** It looks four times a second, and takes a file for whole once it has stood still for one look. That needs no watches, and works on any file system. With 2,000 files of 22 kB,
one run on a busy machine took 0.5 s to bring a save in and 0.1 s to bring a change out. At rest it took 7% of a core, and its peer 2%. It now [waits for news](mirror-at-rest.md).
