# Where a peer's time goes

All figures are **real**.

## The problem

After [syncing only for promises](syncing-only-for-promises.md), 600 peers on one machine took 1.1 to 1.4 times the processor time of d614c6e3, where we wanted 0.7. The surge still delayed edits by seconds.

## How we looked

A fleet of 59 peers played the load of `peak-short` for its whole six minutes. Twenty-four of them typed for the missing 541, so that each of the rest had the work of one peer among 600.
We took fewer samples of delay too: with the usual number, the lab's `await`s were a fifth of such a peer's time. The machine was overloaded and has no counters of instructions.
So two builds ran in the same fleet, at three sites each, and we compared their threads' run times and `perf` samples. One half has a little more typing, and on equal builds was up to some 5% dearer, by our estimate.

| A laptop at d8b544b4, 17 ms a second | Share |
|---|--:|
| Taking in changes | 17% |
| Compaction | 15% |
| `status`, which the lab asks for every 5 s, as an open page does | 11% |
| Flushes, and reading the table | 12% |
| Its own edits, mostly their seals | 4% |
| The log's threads | 8% |
| The rest of each turn, sockets and the kernel | about 30% |

No function had over 5% by itself. A peer wakes some 50 times a second, and finds little of its memory in the cache.
With an outage, 300 peers and a status every second, `status` was 25% of a gateway. Nearly all of that was counting conflicts, which loaded up to 32 documents in each call.

## What we tried

One run each. Times are in hundredths of the old laptop's total.

| Change | By itself | Kept |
|---|---|---|
| `status` counts again only one busy document a second | 10.7 to 6.1. Documents at rest are still loaded after each edit. | Yes |
| A batch first reads the memory that its changes will need | 13.6 to 12.5 for taking them in | Yes |
| The table keeps its last 32 single pages. redb's full cache evicts the page that it has just read. | 3.0 to 2.6. At a start, redb had read 40 MB in single pages, most of them again and again. | Yes |
| History takes a delete's text from its leaf | 1.2 to 0.8 | Yes |
| No look at the signals, and fewer allocations, in each turn | Not timed apart | Yes |
| Huge pages for the heap | 4% less, within the noise | No |
| mimalloc | 2% less on gateways, and 9% on laptops that also had less typing | No |
| Rounds of 5 MiB in place of 12, to save memory | A flush of 10 MB wrote more parity than its test allows | No |

Together with the next change, laptops took 15.7 ms a second for 18.8, and gateways 20.4 for 21.9. That is far from 0.7.

## Letting packets pass a typist's sync

A save holds all of its peer's packets until it is synced. We had the change wait by itself instead, in a queue from which the links took it once it was durable.
Any other promise, a change to the ledger, or a link's reading of a document held the packets as before.

`peak-short` cut down to 55 s and 400 documents, with no outages and a surge of 15 s. 600 peers on 32 idle cores and one disk, three runs each in turns.

| | d614c6e3 | All of the above, **and this change** |
|---|--:|--:|
| `delay_p99`, s | 6.1, 4.5, 4.2 | 2.1, 2.0, 1.8 |
| `save_p99`, ms | 1,011, 648, 703 | 423, 428, 303 |
| Cores before the surge | 10 to 12 | 8 to 12 |
| Cores in the surge | 11 to 13 | 18 to 22 |
| Largest peer, MiB | 71, 64, 63 | 65, 54, 54 |

The whole scenario passed once, with 4.0 s, 1,067 ms and 121 MiB. Only two hubs were over 70 MiB, from the moment that they took a third one's children in the surge.

At first it failed 24 of 800 fuzz seeds. Most had other seals than the checker expected, some a `reach` that it could not confirm, and one fleet did not come to rest.
The checker learned nothing of a peer that had a promise unsynced, since until then such a peer had sent nothing. [Once observations left with the packets](changed-checks/own-changes-and-reused-logs.md), 1 of 700 plain seeds failed, over a wait's reason,
and 2 of 280 of the other kinds. We traced none of those three. It is now in the product, and [was timed together with the log's changes](what-a-commit-asks-of-the-disk.md#the-result).

## History

Its thread took 2.8% of a laptop. Notes on the peer's thread took 1.0%, and making chapters 2.0%, beyond the compaction that is needed anyway.
That is 5.8%, where we wanted 5, and the same time is 4.5% of a gateway. These are shares of one profile: no run was made without history, so its effect on the delay was not measured.

We then had a delete tell its text as it is applied, made the queue's entries small, woke the thread less often, and encoded records in place. Twelve laptops in one fleet of 30 played the whole load, half of them without history.
By `perf`, the thread took 2.0% of a laptop, the notes 0.7% and the chapters 1.5%: **4.2% in all**, or 4.5% if the thread goes by the scheduler's count. Their totals, 4.9 s with history and 5.2 s without, differ more by what each has open.
Two smaller cuts followed, to the encoding and to finding a deleted text, and were not timed.

With 600 peers for 35 s, three runs each in turns, the host's load hid any effect on the delay. The peers took 4 to 16% more processor with history, which is more than the profile explains, and 8% in the one pair that waited alike.

| | Without history | With |
|---|--:|--:|
| `delay_p99`, s | 1.7, 1.7, 6.3 | 2.2, 3.6, 5.6 |
| Cores under load | 13.0, 13.5, 13.3 | 15.1, 14.1, 14.3 |
| Seconds waited for the host | 1, 2, 447 | 85, 152, 423 |

On a quiet host, [a longer surge with history](what-a-commit-asks-of-the-disk.md#the-result) gave 1.8 s.

## The whole scenario

`driftline-lab run scenarios/peak-short.toml --mode real`: 600 peers on 32 idle cores and one disk, three runs each in turns. The newer build has the changes that were kept, and much other work.

| | d614c6e3 | 988ee398 |
|---|--:|--:|
| `delay_p99`, s | 7.9, 8.0, 8.9 | 3.1, 3.2, 3.6 |
| `save_p99`, ms | 1,146, 1,015, 1,449 | 353, 346, 375 |
| Bytes an edit | 4.95, 5.02, 4.86 | 4.14, 4.06, 4.09 |
| Largest peer, resident MiB | 99, 125, 98 | 97, 99, 97 |
| Processor of all peers, s | 3,571, 3,483, 3,409 | 3,565, 3,540, 3,867 |
| `cleanup_lag`, min | 4.3, 4.4, 4.4 | 4.8, 4.8, 4.7 |
| Passed | 3 of 3 | **2 of 3**: the last [ended with markers](bugs/peak-short-ends-with-markers.md) |
