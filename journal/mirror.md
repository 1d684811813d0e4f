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

**Polling.** It looks four times a second, and takes a file for whole once it has stood still for one look. That needs no watches, and works on any file system. With 2,000 files of 22 kB,
one run on a busy machine took 0.5 s to bring a save in and 0.1 s to bring a change out. At rest it took 7% of a core, and its peer 2%. Notifications would save that, and were not tried.
