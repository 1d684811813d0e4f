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
save had it, and this save keeps that one's own change. The price is a conflict at every stale save, and at each correction to a colleague's line that came since one's last save. It has not been counted.
Two local editors that write at one place cannot be told from one person who rewords a line, so the later save wins. On Linux `echo >>` can be told, since emptying a file drops a private copy of its page.

**Polling.** It looks four times a second, and takes a file for whole once it has stood still for one look. That needs no watches, and works on any file system. With 2,000 files of 22 kB,
one run on a busy machine took 0.5 s to bring a save in and 0.1 s to bring a change out. At rest it took 7% of a core, and its peer 2%. Notifications would save that, and were not tried.
