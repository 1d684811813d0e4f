# Checkpoints that come early

All figures are **simulated**, one run for each seed.

## The problems

**The test of a link too thin for the load passed by chance.** It allows 30 in `stability_bytes_per_s`, and other seeds gave up to 43.5.
We had taken the cause to be messages that are sent again. They are not: one entry goes to each of four voters, and one of those is two links away.
A list of every message showed two causes.

- **A checkpoint every four seconds.** Once only seals had changed since the last checkpoint, the next came in two seconds, for the sake of cleanup. But seals trickle in for 40 s after a surge. Seed 1 had nine such checkpoints in a row, each with its poll, rows and ledger updates.
- **A cut with some 400 gaps**, taken while the ships caught up document by document. It took 1,100 bytes, on each link twice: in the entry and in the ledger's update. The next checkpoints paid to close the gaps. A vote was held back only beyond 500 gaps, however thin the links.

**`hub-of-93` ended with markers.** It has 30 s to settle, and the first checkpoint after the load could take as long.

## What each change gains

| `stability_bytes_per_s`, with seed | 1 | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|--:|
| Before | 29.4 | 43.5 | 28.9 | 36.7 | |
| Seals must pause for 4 s | 20.0 | 29.8 | | 29.3 | |
| And no early poll while a backlog is awaited, and gaps are counted by the time that they take on the thinnest voter's link | | 18.8 | | 18.7 | 20.1 |

| `hub-of-93` | |
|---|---|
| Before | Fails. The last checkpoint came about 35 s after the load. |
| A poll follows 2 s after a rush of 20,000 ids, and seals must pause | Fails. The rows for that checkpoint owed seals, which paused only 14 s later. |
| And one more poll as soon as all members have acknowledged the last edits | Passes. |

## Not taken

| | |
|---|---|
| Counting one long paste as a rush | It was so at first, and [showed a fault on very thin links](bugs/a-checkpoint-delays-the-warning-of-a-paste.md). A run of ids now counts for a third of a rush at most. |
| A poll after every pause in typing | At a human rate nearly every burst would get a checkpoint, and a metered site pays for each. |
| Doubling the interval with each early checkpoint | It bounds their number too, but the one that matters is the last, which would wait longest. |
| Leaving the cut out of a voter's ledger update, since its entry had it | It would save up to a quarter here, and nothing in a fleet with many more sites than voters. |
