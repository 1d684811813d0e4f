# History under strain

All figures are **real**, from one run each on a busy machine.

## The problem

History got a copy of each document before a compaction or a new base, through a queue that dropped all beyond 32 MiB. One cleanup of 60 wiped documents of 4 MB lost 22 to 31 of them on each peer.
Each copy was also handled whole. A table of 200 kB that was written anew 280 times took 304 MiB, and a log of 48 MiB six times its text. Under a cap of 256 MiB, both killed every start.
[We had known](history-during-cleanup.md) that the queue could fill, and had thought that markers mattered more.

## Not dropping

| Option | Why not, or what it gives |
|---|---|
| Only compaction waits | Mends the case. But a parcel, a withdrawal, a checkpoint that overtakes previews, and a link with 16 MiB behind a base each bring any number of copies in one turn. |
| Each of those waits too | A withdrawal must be over before anything else is sent, and a parcel is one request. |
| The peer's thread blocks while the queue is full | Saves would wait for history. |
| Copies go to a temporary file beyond 8 MiB | Nothing is dropped, whatever its source. But the file does not outlive a kill, and the compactions do. |
| **That, and compaction and bases wait** | Chosen. The waits keep what a kill can cost small, and the file takes what cannot wait. None of the 60 is lost. |

Only the last was built, so the two halves were not measured apart. A base waits at 32 MiB and for five seconds without progress, since its link's live edits wait behind it. Compaction waits at 4 MiB and for two minutes.
Compaction also waits two minutes for a history that cannot write, unless the volume is so full that cleanup is the only way out.

## Pieces

The peer hands over a journal a megabyte at a time, straight into that file. The thread ends a chapter at the first moment past a megabyte, or past an eighth of the text, since each end costs a checksum.

- Cutting only the stored bytes would have been simpler, but a reader would have had to load the whole chapter to check it.
- Making each piece a full chapter would move the document's progress in the middle of a telling, and a crash there would lose the times of the rest. So all but the last are *openings*, which move nothing. After a crash the journal is told again, and readers already skip what is told twice.
- A chapter is never cut within a moment, or a gap could show a text that nobody saw. So a wipe or a new base is in memory whole, once as steps and once encoded.
- A shelf knew a batch that was shelved twice by its number. The pieces of a batch flip that number's low bits, so the first has the bytes that earlier builds wrote, and nothing is converted.

The table's follower now peaks at 69 to 73 MiB.

## Not dying twice

Asking the allocator for the memory first avoids even the first death where a limit refuses allocations. It says nothing where the system kills instead. A note on disk covers that, but costs one death, and cannot tell it from a power cut.
So both are used, and only for work of 48 MiB or more. The wait after a kill is ten minutes, and four times as long after each further one.
We had first guarded only compaction. A newcomer with 256 MiB then died at each start of a base of 100 MiB. We then put off a base after a second kill too, and that [stopped a healthy ship's syncing](bugs/two-kills-stopped-all-syncing.md). Now only the allocator's refusal puts off a base.
With a document of 48 MiB that is grown, trimmed, sent to a newcomer and wiped, the follower peaks at 196 MiB and the newcomer at 183.

## What is left

When withheld versions expire, the chapters since the erasure still become one record. That asks for its memory in the same way.
