# `mirror` counts loads

**Problem.** "Log", "Log / Wind 10", "Log / Wind 12" is one writer's correction, or two editors' entries. [Rules on the bytes](mirror.md) had to guess, and lost lines.

| Option | Against |
|---|---|
| A token in each file | It breaks front matter, git, and programs that read the file. |
| Ask which process reads | `fanotify` tells only root. |
| Trust the last read before a save | One `grep` between two editors' saves loses a line. |
| Count every read as a buffer, and make a conflict whenever one lacked the line | 12% needless conflicts for a writer who reopens the file, where 5% are allowed. |
| **The same, but a report where a second editor is far less likely** | A report reaches only its own laptop. |

## The rule

What is only reported here [is now a conflict too](who-made-a-save.md).

A load that lacks a line could be a save's source only if its editor had also typed the save's later lines. That is one *coincidence* for each version that those came with. `fate_by_loads` in `files/versions/evidence.rs` then says:

| The likeliest load without the line | The line is |
|---|---|
| Needs four coincidences, or there is none | Deleted |
| Needs two or three | Reported |
| Needs one, and the save rewords a new line, or the file has been read since and no spare read is of the text just before the line | Reported |
| Is accounted for by a save, the file has been read since, and the save rewords or undoes | Reported |
| Could not be seen, and the save rewords the line | Reported |
| Is of a path with no file, or the stretch has been rewritten three times | Reported |
| Anything else | In a conflict |

**Why the fourth row is no conflict.** Read, save, read, save, read, save is `sed -i` three times. It is also editor A, then editor B, then a `grep` and A's stale save. The notices and the bytes are the same, so both get the same answer.
A conflict would trouble the whole fleet at each such `sed`. Without that `grep` it is a conflict, and so it is with a `grep` if both editors had opened the file before the first saved.

## The price

`FIRST=5000 SEEDS=100` of `few_saves_of_a_careful_person_make_a_conflict`: 1,200 saves for each habit, on seeds that no rule was chosen by.

| A lone writer | No plain edit | Of those, not as saved | Reports | No plain edit before |
|---|--:|--:|--:|--:|
| Keeps the editor open | 0 | 0 | 0 | |
| And a backup reads before one save in ten | 12 (1.0%) | 8 | 37 | |
| And `grep` reads before each | 29 (2.4%) | 0 | 177 | |
| Reopens the file each time | 29 (2.4%) | 0 | 177 | 2.3% |
| And a colleague writes before 3 saves in 10 | 65 (5.4%) | 32 | 166 | 7.8% |
| Reopens it, and `grep` reads before each save | 90 (7.5%) | 0 | 120 | |
| Keeps it open, and reads cannot be seen | 97 (8.1%) | 53 | 128 | |

What each step gained for the writer who reopens, in the 240 saves that `make test` draws, of which 12 may be conflicts. Those seeds are worse than most.

| Step | Conflicts |
|---|--:|
| The first attempt: a conflict for any load with fewer than two coincidences | 29 |
| A save uses a load up though an older one needs just one coincidence, and the fourth row | 19 |
| An undo, a rule or a blank line counts like a rewording there | 17 |
| A read since the line came counts as a coincidence | 13 |
| A `---` that is typed again elsewhere is not taken for a stale one | 12 |

**Wrong guesses.**

- That a load is an open. vim opens each file twice, and reads once.
- That a save may use a load up only if no other could be its source. The load of the version before is always one coincidence away, so after one backup no save ever used one up again.
- That the load which a save may have left behind is as likely as any. After a start, one unseen load then made a conflict of a lone vim's second correction. It is now only as likely as the load that could have made the save instead.
- That the mirror's own walk is free. Reading 3,000 folders filled inotify's queue at every look, so the walk now empties it as it goes. At rest that folder takes 33% of a core, where 1018d544 took 26%, in one run each on a busy machine.
- That a line which comes back in another place is pasted, and not stale. After a rotation no line has a place.
- That the first attempt's 18 doubled lines were the mirror's. Six like them, on other seeds, were archives that rightly copied a log with a marked double.

`few_saves_of_a_careful_person_make_a_conflict` once counted one conflict for a lone open editor, where it allows none. That run shared one process with 48 other tests, which `make test` does not do. It has since happened once more, beside 80 others. [It was a late close](bugs/a-late-close-counted-as-a-load.md).

The table of the price was measured before [an added line was made to stay](bugs/a-reload-let-a-second-editor-take-a-line.md). In the 240 saves of `make test`, a writer who reopens the file now has 8 of 12 conflicts not as saved.
