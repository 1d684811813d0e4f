# What is resident in a peer

All figures are **real** peers, in a slice of the target: its 10,000 documents and three years of past, two hubs, and 93 ships.
There is one run of each build, on tmpfs, on a machine with four to eight times more work than cores. So sizes count, and times hardly do.

## The problem

At the target a hub took 198 to 246 MiB where 128 are allowed, its childless shipmate about 100, and a ship 66. What a link costs explains only the first.

## How we looked

We read each peer's anonymous and mapped pages from `/proc` every two seconds, and preloaded a sampling heap profiler that dumped at each new peak.

| MiB, at 5d386a62 | Ship | Hub's shipmate | Floor |
|---|--:|--:|---|
| The program's pages | 34 | 37 | What runs, perhaps 8. The kernel maps 64 kB around each page that is touched, so nearly all of it counts. |
| Old streams | 16 | 16 | 0.1: a digest for each group |
| The ledger, and its clone during each update | 3 + 2 | 3 + 2 | 2, as it is stored |
| History | 1 | 10 | 1: a hundred bytes a document |
| The catalog, and the store's lists of blobs | 1 | 6 | 1.5 |
| Views, while every document is being read | 8 | 8 | Their budget |

Anonymous memory was within 2 MiB of the live heap, with stacks and redb's cache of half a megabyte. So another allocator had no memory to gain.
We preloaded two all the same, on eight laptops each in one fleet, since allocating is 13% of a busy laptop's processor time:

| | Anonymous, MiB | Processor, s |
|---|--:|--:|
| **glibc, with one arena** | 30 | 6.6 |
| mimalloc 2.0 | 42 | 6.5 |
| jemalloc 5.3, with one arena | 34 | 6.0 |

jemalloc may be worth its 4 MiB where processors are short. It would be a library in C for each of five targets, and we did not take it.

## The program

`cargo install` leaves no debug information in. It leaves the symbols, which are never mapped. But `release` had 34 MB of code, where the downloads have 22.

| Profile | Code, MB | Resident, MiB | Processor, s | |
|---|--:|--:|--:|---|
| `release` as it was | 33.8 | 33 to 37 | 7.1 | |
| `dist`, as the downloads are built | 21.7 | 24 to 25 | not timed | The protocol alone takes five minutes of one core to build. |
| Our own crates in fewer units. The daemon, attachments and node optimised for size. | 23.4 | 25 to 28 | 8.4 | |
| **The same, with the node optimised for speed** | 24.4 | about the same | 7.2 | Chosen. Libraries are built as before. |

The times are means of ten laptops for each build, side by side in one fleet at 4,000 edits a second. One laptop differs from the next by 7%.
**Wrong guess:** that the node does too little to matter. Optimised for size it cost 4% in one such run and 17% in this one. The downloads still build it so, to stay under 10 MB.

Unmapping the pages after a start was [rejected before](the-peak-and-the-disk.md#not-taken): it changes only the figure.

## Old streams

| Option | Gain | |
|---|---|---|
| Pack them in memory | 5 MiB (reasoned) | 32 bits of each are random. |
| Map a file | 0 to 6 MiB, in a prototype | One lookup maps 25 groups, and the first digest maps all. A bad sector is a signal. |
| Read them from the archive | 15 MiB | An addition takes 0.4 ms to decode, for each lookup (reasoned). |
| **Read each group from a swap file** | 14 MiB | Chosen. A lookup is one read of 2.5 kB. |

A group's digest, length and ends stay in memory, so comparing, hashing and cutting a version read nothing. A hub made under 20,000 reads of all kinds in three minutes.
`status` looks for its own peer's first and last stream, so the pager remembers in which groups each author has any.

A version's methods cannot fail. A read that fails, or fails its checksum, gives made-up streams and marks the pager. The store then refuses every commit, as after any failed read,
so nothing that rests on them is stored or sent. The peer opens again without a swap file. An assertion might trip on the made-up streams first, which is a crash, and loses nothing either.

In a fleet of 28 under load we cut short or overwrote every peer's swap file, one every four seconds. Each noticed, refused edits as for any failed disk, and was restarted by the lab.
None panicked, no saved edit was lost, all texts agreed, and cleanup ended.

**It costs** 15 MB of disk while the peer runs, written at each start. The file has no name, so neither `status` nor the lab's `peak_disk` counts it.
Only a start pages out: a newcomer keeps its fleet's past in memory until its next.

## Smaller things

| Change | By itself, from the heap's profile |
|---|---|
| With over 64 MiB of heap, a round of the table holds 4 MiB of pages and not 12 | Those were 8.5 and 10.5 MiB of two hubs' peaks at the target. The gain is reasoned: the slice's peak fell outside a flush. It costs two more rounds of parity for such a flush. |
| A clone of the ledger shares its epochs | 2.3 MiB become 0.4, at each checkpoint. |
| A flush cuts its layer into sheets as it goes | One copy of up to 3 MiB less, during a flush (reasoned). |
| History boxes each document's progress, and its lists grow by a quarter | 10 MiB become 6 for 10,000 documents. |

## A start

Processor time until the peer knows its standing, after a clean stop. The builds ran in turns, five times each, and these are the medians and ranges.

| | Ship, ms | Hub's shipmate, ms |
|---|--:|--:|
| 5d386a62 | 944 (909 to 951) | 1,201 (1,165 to 1,302) |
| The ledger is read once, and old streams are paged out | 803 (767 to 811) | 1,068 (1,038 to 1,189) |
| Bits are read a word at a time, and a stream's one range takes no allocation | 673 (651 to 691) | 903 (884 to 1,115) |

We had wanted half. Before the last row, decoding the archive took 42%, decoding the ledger 25%, comparing both copies of each 13%, and paging out 6%.
A start that decodes no old stream needs a swap file that lasts, with the groups' digests. That is a new stored format.

## Together

`hub-of-93`, one run each. The second has the changes of this page, with the node still optimised for size. The third also has the hub's own, and the node optimised for speed.
The profiler ran in the hubs of all three. The first and third failed on edits that were refused as `busy`, as a starved machine does, and none says anything about delay.

| Peak resident, MiB | 5d386a62 | Second, settling for 120 s | Third | Wanted |
|---|--:|--:|--:|--:|
| The hub that adopts every ship | 161 | 137 | 126 | 110: **missed** |
| Its shipmate | 107 | 81 | 75 | |
| Median ship | 75 | 48 | 49 | |
| Largest ship | not captured | 54 | 53 | 48: **missed** |

- **A ship** has 27 MiB of program, 12 of heap at rest, and about 10 more in the surge. It has a second peak when all its documents are read, which fills the views, and `/v1/fleet` then takes 4.5 MiB for 7,800 epochs.
  The largest gain that is left is to link the code that runs side by side, which needs a profile in the build.
- **A newcomer** still writes each byte about ten times, and redb is still compacted on the peer's thread.
- **A busy laptop's profile is flat.** Taking in changes is 20%, history 14%, its own saves 7%, and `status` 3%. We changed none of it.
