# `mirror` counts loads

**Problem.** "Log", "Log / Wind 10", "Log / Wind 12" is one writer's correction, or two editors' entries. [Rules on the bytes](mirror.md) had to guess, and lost lines.

| Option | Against |
|---|---|
| A token in each file | It breaks front matter, git, and programs that read the file. |
| Ask which process reads | `fanotify` tells only root. |
| Trust the last read before a save | One `grep` between two editors' saves loses a line. |
| **Count every read as a buffer that may be saved** | Nothing says that a buffer has closed. |

Only the last was built. The rules for an exact undo, a whole replacement, a second rewrite and a closed gap no longer let a line go.

**The price**, in 240 saves of a lone writer, by `few_saves_of_a_careful_person_make_a_conflict`:

| Habit | Text not as saved | That, or a conflict | Before |
|---|--:|--:|--:|
| Keeps the editor open | 0 | 0 | |
| And a backup reads before one save in ten | 1 | 15 | |
| And `grep` reads before each | 0 | 29 | |
| Reopens the file each time | 0 | 29 (12%) | 2.3% |
| And a colleague writes before 3 in 10 | 12 | 26 (11%) | 7.8% |
| Keeps it open, with no inotify | 13 | 23 | |

**What is still assumed.** No editor types again the lines of two different later versions. Otherwise one old `grep` would make a conflict of every delete for good.
Up to eight such versions, the line gets a report. So does a rewording in a stretch that was rewritten eight times, or a polled status file would make a conflict each second.

**Wrong guesses.** That a load is an open: vim opens each file twice, and reads once. That a save always uses a load up: a cherry-pick has lines that its load had not, and git still has the old text.
