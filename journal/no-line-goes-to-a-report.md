# An attempt to let no line go only to a report

[A later design](who-made-a-save.md) has replaced the rule that this kept.

**Problem.** Where a second editor is unlikely, `mirror` [lets a save delete a line](counting-loads.md), and reports it on that laptop alone. A guess then takes text from everyone.

**Why no rule can tell.** `mirror` sees reads, writes and bytes, and not which process made them. Take any day on which the file was read after a line was saved, and a stale editor then saves without that line.
Let the reader be a lone writer instead, who then types that very save. Every notice and byte is the same. So a rule that keeps the line for the first also overrules or marks the second. What is left to choose is the price.

## What was tried

Each is a change of a line or two in `Versions::read`. The saves are 720 for each habit, of `few_saves_of_a_careful_person_make_a_conflict` with `FIRST=8800000 SEEDS=60`. All of these conflicts are needless.

| A lone writer | Allowed | Today | Every report is also a conflict | The line stays, under a conflict |
|---|--:|--:|--:|--:|
| Keeps the editor open | 0 | 0 | 0 | 0 |
| And a backup reads before one save in ten | 5% | 1.8% | 5.6% | 5.7% |
| Reopens the file each time | 5% | 3.9% | 17.6% | 18.1% |
| And a colleague writes before 3 saves in 10 | 15% | 6.1% | 18.3% | 19.6% |
| Keeps it open, and reads cannot be seen | 15% | 11.7% | 19.7% | 20.7% |
| Saves of the writer who reopens that do not stand as saved | | 19 | 19 | 129 |

The last rule passed 300 random days under a judge that excuses nothing, of which today's fails 4. But it leaves "45 psi" above "55 psi" after one in six of a lone writer's saves.
The middle one leaves the text as saved, and troubles the whole fleet as often. Both fail that test's limits, so neither was kept.

## How often it matters

With a judge that excuses a line only while a conflict's side has it, today's rule failed 3 of 6,000 fresh days: 8820622, 8821210 and 8832898. Each was a `git checkout` of an earlier text, just after the file had been read.

None of those needed a load that could not be seen, so a judge was tried that accepts a report alone only for a line that was really read. That was a wrong guess: the kept seed 6023368 fails it, after a rename.
The argument covers that too, since the lone writer's read may be the unseen one. So the judge is as it was: a report alone excuses a line that was read, or any typed line on a day with unseen loads.

## A repeated change that passes for a choice

The same argument holds for `is_a_choice`: to delete one wording of a conflict in the file is, in reads and bytes, to repeat the other on an older text. Without that rule seed 91601453 passes, and `either_wording_of_a_conflict_can_be_deleted_in_the_file` fails, since both wordings stay.
The rule is kept. The wording that it takes out stays a side of the conflict, which every reader sees.
