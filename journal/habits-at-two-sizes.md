# Habits at two sizes

**The problem.** Each cost test of seals had one habit that somebody had already seen fail. Testers went on finding others, mostly where two habits meet.

**The oracle** is `driftline-lab fuzz --habits`. A seed draws a text's shape, and one or two rounds in which a ship and a shore each practise up to two of eleven habits, in contact or apart. They meet, type and settle.
The story runs with 60 lines and again with 600. For each part and peer it compares counted work, allocations and peak heap, and fails at 25 times. A few keys may cost only 2.5 times as much.
Allocations stand in for the work that no step counts. It ignores under 50 ms of work and 200,000 allocations, since a compaction or a review begins only at some size.

## What it found

Of its first 80 seeds, 17 failed, and five more met a fault of its own. A seed takes 5 s on average.

| Kind | Seeds | The worst | |
|---|--:|---|---|
| A review after the two have met | 8 | 5.8 s of counted work, against 54 ms | It joins each wording with all later ones, up to the review's budget. |
| Edits within or beside conflicts, or among many held seals | 4 | 4.6 ms an edit, against 0.1 | An edit works out the sides of any conflict of up to 32,000 characters. |
| Heap at sea, for lines that are added in one place | 5 | 30 kB a line, which is 27 times as much in all | Not traced. |

**Counted work can hide real work.** Seed 130 counted 2 s, and took 80 s of processor. `Run::split` copied a run's text one character at a time, three times for each run of each join.
It now copies bytes, and a run that is taken whole is not split. That changes no count.

Other fixes to reviews landed at the same time. With both, seeds 134 and 170 pass, 130 takes 5 s and still fails, and so do 152 and 157. The rest were not run again.

## Why the rest is not mended

The first two kinds have bounds, but those lie beyond 600 lines. To lower them leaves more conflicts without sides, which needs the real merges to judge it.
We did not raise the oracle's sizes or its slack to let them pass. `make test` runs five seeds that pass, and one that fails as a known issue.

It has no removal, no crash and no third peer, and does not judge the length of a turn.
