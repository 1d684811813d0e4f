# Attachments

`import` refused 443 of a real manual's 495 files, so a fleet had to keep Syncthing beside us. On a thin link that is a second program
which knows nothing of text's priority, the site's budget or its folders.

**The invariant:** no file is lost but by an operator's emptying of the trash, and no wrong byte is ever read. `crates/attachments/tests/oracle` checks it.

## Where things live

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What a link names | A path, which a line of the folder's table maps to a hash | A hash in the link: a manual's relative links would have to be rewritten, and export would not be byte for byte. |
| What the core knows | Tables of lines, and an opaque channel | A module inside it, as names and seals are. Every cut and acknowledgement would have had to be shown not to wait for a file. |
| The channel | Pieces in the bulk stream, added only when it has run dry | A third stream. The packet's four bits of kind are used up, and each acknowledgement would grow. Text's own bulk now waits for one piece, a fifth of a second. |
| Where the bytes are | Plain files, named by hash and size | The store: a backup or a rescue by hand would need our program, and a large file would pass through the logs twice. |
| Which ranges have come | Found by verifying the part at a start | A bitmap on disk. It needs a sync and an order of writes, and can be wrong. |
| What is remembered of a blob | Empty files, whose names are the notes | A state file, which needs a format, and can be torn. |

## Proofs that cross once

A Bao slice for one 16 KiB range has every pair of hashes from the root down: 13 pairs for 100 MB, which is 5% more. Larger ranges lose more at
each kill. Bao's streaming decoder sends each pair once, but it pulls from a reader, and we have messages. So each range is a whole slice, which
`bao-tree` verifies by itself, and the sender leaves out the prefix that it shares with the last one. That costs 0.4%, and needs no state but that last proof.

## Finding a copy

Questions and answers stand until they change, as routes do, so nothing is polled and an outage needs no timer. A question floods the tree until it meets a copy,
at 10 bytes a link. Asking only towards the author would save some of that, and would need a timeout and the flood all the same, for an author who is away.

Three designs failed on paper:

- *Staying with a source until another is much nearer.* Two neighbours can then each wait for the other. The very nearest is always chosen, and a silent link counts in the distance that is passed on.
- *One window for each link.* Two files that a hub is still fetching from a slow ship fill it, and block those that the hub has. Relayed transfers have places of their own.
- *Dropping the answer silently when its question is withdrawn.* An answer that is in flight then stands for ever. Both are always said.

## Deleting

The absence of a line proves nothing: a table may be damaged, late, or of a folder that is not held. So an emptying is a line too, which counts only from an operator.
That is not enough by itself. The same bytes can be added again after an emptying, in a folder that their author later drops, and the old line would then delete the only copy.
So an emptying names the additions that it is about, and a peer keeps what it has added until that very addition is named.

Waiting until the emptying is stable would let an absent ship's restore always find the bytes ashore. It would also keep a full disk full for as long as any ship is away.
We deleted at once, which lost files that were still listed. [Bytes now go as markers do.](deleting-attachments.md)

The opposite fault is a line that the fleet loses while the bytes survive: its author's `data` is lost at sea, or it was written on a fork's abandoned side.
`bring-home` knows only documents. No change ever takes an id out of the tables, so an author that has every table, and finds none of them naming its addition for five minutes, writes the line again.

## Measurements

`rigs/attachments.py`, two real peers, release build. The link has 352 kbit/s each way, 350 ms each way, and a queue of a second. Bytes are IPv4 packets in both directions, over the file's size.
The machine had 32 cores and a load of 100 to 250, so the idle and the busy fleet ran at the same time.

| Bytes on the link | Ordinary segments | Bare packets |
|---|--:|--:|
| 5 MB | 1.080 | 1.068 |
| 8 and 10 MB, with 10 s of each minute out | 1.081 | 1.069 |
| 100 MB, with those outages | | 1.070 |
| 5 MB, with 1% loss | | 1.082 |

The outages swallowed another 2.2% to 2.4%, which never reached the link. A modem that bills for those would see 1.09.
Of the 6.8%, IP, UDP and QUIC take 4.7, our header 1.0, acknowledgements 0.6, and proofs and framing 0.5. A *bare* packet leaves out the acknowledgement that every segment repeats.
Only larger packets would gain much more, and QUIC's search for a path's size costs bytes on every link, also in a fleet with no attachments.

| Text's p99, in seconds, at 4 edits a second | Idle | While 100 MB cross |
|---|--:|--:|
| No loss | 0.557 | 0.576 |
| 1% loss, at first (3 minutes) | 0.575 | 1.235 |
| 1% loss, with parities kept on | 0.567 | 0.687 |

Those runs covered the first ten minutes of the transfer, which is 24 MB. We had guessed that a queue would be the cost, and it was not.
A session stops guarding text with parities during any long transfer, so a lost edit waited a round trip. It now does so only for text's own transfers.

| Peak memory, in MiB | Before | Sender | Receiver |
|---|--:|--:|--:|
| 10 MB | 30 | 32 | 33 |
| 1 GB | 29 | 35 | 34 |

## What the oracle found

Its first 200 seeds passed, and 25 of the next 3,000 did not. If a blob's tree was damaged while the disk was full, no new tree could be written, and the only copy was demoted to a part with no
range that could be verified. No byte was gone, but nothing would have read them before a restart. The bytes are now hashed with no tree, and a blob that is intact stays whole.

## What real fleets showed

At first attachments stopped where the site is *near its budget*, at 90%. One large file then took a ship to exactly that mark, where text too is exchanged only once a day. They now stop at 75%.

In two of four runs a camp's parent was a ship and not the shore, and the ship's link carried a file twice: in, and out again. Refusing to relay through a metered site would save that.
It would also leave the only copy stranded wherever such a site is the only way, so we relay.

## How sharp the oracle is

After that fix, 6,000 fresh seeds passed. Without the rule that an author keeps what it has added, 26 of 200 seeds fail. Without the sync before a blob is called whole, 194 do.
Counting any peer's emptying fails no seed, since the forged line leaves the trashed one standing, so that rule has a scripted test.
