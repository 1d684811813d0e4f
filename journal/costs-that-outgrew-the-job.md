# Costs that outgrew the job

Each of these was fine at the size that we had tested, and far worse at ten times that. `cargo bench -p driftline --bench growth` now times every command and request at both.

| Cliff | Cause | Cure | What else we weighed |
|---|---|---|---|
| An unchanged export of 20,000 documents cost 80 times that of 2,000. | Each load sorted all views, and each poll went through them all. | The cache keeps its order of eviction. Any view that is lent out for a change is listed again before the next question. | Updating the order at each of a dozen places that change a view. One that was forgotten would have gone unseen. |
| Two logs of 30 MB were loaded in turn, for each line. | Each evicted the other. | Up to 16 heavy views stay, if they were missed within a minute of their eviction, and a client goes on editing them. | Sparing every view that was just edited. An import of large files would then keep 16 of them. |
| One line added to a log of 100 MB had every peer write it again. A removed ship then fetched all of it. | Once the fleet was quiet, every journal was compacted. | A base over 1 MB waits up to a day, if there is no marker to drop and the journal is under a 64th of it. | Waiting for good. Only a base with no journal is compared with the neighbours'. |
| Millions of separate appends slowed down. | Receipts had hints of four bytes. With five million, one new id in 860 read a bundle of 100,000. This is reckoned, not timed. | Five bytes. | Eight, at half as much memory again. |

Its one run was of a development build on an overloaded machine, so its times are rough. An unchanged export of 20,000 documents cost 9.6 times that of 2,000. Seven of 100 rows were over 15, and none of those has been traced:
a first export (37), an unchanged import (24), `search` (17) and a listing (16) with more documents, and a first import (17), a read (64) and a search (28) with more text. The case of a million saves was not run to its end.

We later timed 21 such commands and requests by the processor time of peer and command, one run each, with the files in memory. One was truly quadratic: a first import, since each edit and each poll went through the pending seals of every document.
With over 256 such documents, that pass is now followed by a rest, in which only those that change are looked at. A change to the ledger, or to the contact with the council, ends the rest.

| From 2,000 to 20,000 documents | d8b544b4 | After, a development build |
|---|--:|--:|
| A first import: the peer's seconds | 2.4 to 55 | 0.8 to 10 |
| The same, with the command: growth | 18.5 | 10.7 |
| A first export | 16.3 | 9.8 |
| `GET /v1/search` | 18.6 | 12.6 |
| `GET /v1/docs` | 9.2 | 15.6 |
| `GET /v1/status` | 7.2 | 16.4 |

The last two are no slower at the large size (80 and 28 ms), and quicker at the small. The machine's load differed between the runs, so only the import's gain is sure.
From 3 to 30 MB of text, at d8b544b4, both exports were over 15 (19 and 21), and were not traced. The benchmark itself was not run again.

One deleted character still has a large base written again, on the peer's own thread.

## A start

A start read 311 MB of a folder of 54 MB: once to compare the table with its parity, several times in redb's own check, and once more through the small values, for their keys.

- redb's check is left out if every page matches its checksum, and no round was under way. It can then find nothing that redb did not write.
- A small blob is read without a look for its pieces. That look read a neighbour's piece, of up to 64 kB, which the cache is too small to keep. We had blamed only the checks, and without them a start still read 271 MB.
- The keys come from the table of hashes, which has no values.
- The comparison is left out if the table was closed cleanly, and its time of change is the one that the parity recorded then. So a copy, a restore or an edit by another program is still read through.
  Rot is found when its page is read, or by the scrub, at 750 MB a day. Tables under 8 MiB are always read through.

A lone real peer had 2,000 documents of 22 kB, each from one append, in a folder of 61 MB. These are the megabytes that its process had read half a second after it answered, in one run each.

| | After a clean stop | After a kill |
|---|--:|--:|
| d614c6e3 | 579 | 579 |
| Without the checks, and keys from the hashes | 271 | 332 |
| And no look for pieces | 60 | 122 |

We suspected the stubs of the last 60 MB. But 40 were single pages, which redb read again for every blob. With the last 32 of those kept, a start read 16 MB of a folder of 63, and 82 after a kill.
That folder had been compacted. A start still reads every journal.

The parity now records the table's time of change after every flush, so a kill between two flushes no longer has it read through. With all 2,000 texts still in their journals, two starts after a kill read 95 MB of a folder of 75, and 75 of 56.
One after a clean stop read 90 of 49. So it is no longer the kill that costs. A compacted folder was not measured again.

On an idle machine, two runs of the benchmark's case of more text had three rows and one over 15: `GET /v1/search` (28 and 15.4), a read (16.5 and 10) and an import of one changed line (15.4 and 14).
We think that 30 MB no longer fit the processor's cache. Search has since stopped copying a plain text, which was not timed. The case of more documents did not end within 90 s: import and export sync several times for each file.
