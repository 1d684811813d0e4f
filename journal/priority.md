# Open documents waited behind everything else

## The problem

A link was one ordered stream. [The siding](the-siding.md) let open documents pass a burst, but any other message emptied it onto the link, and whatever the link had
been given could not be passed at all. On real peers an edit took 6 s behind an import, and [410 s](link-rate.md#a-fall-to-a-trickle) after a failover from 352 to 2.4 kbit/s.
We had blamed the siding for the second. But a bare session, with no replication above it, showed the same: it is the window, some 100 kB, that has to cross the slow link first.

## Options

1. **One stream, and never hand it much.** That cures the import, but neither the window nor one huge change. Not built.
2. **End the link when its rate collapses**, and begin another. It needs no new stream, but a subscription takes a minute there, and a large paste begins again. Not built.
3. **Send bulk as sealed parcels, and say on the main stream when each is to be opened.** The order stays single, so nothing new has to be argued. But every step of a
   catch-up takes a round trip more, and a parcel can go stale unopened. Not built.
4. **A second stream, which the first may overtake, and never the reverse.** Chosen (c009f03). [The protocol](../docs/protocol.md#feeds) has its rules.

The second stream needs codecs of its own. They begin as copies of the first's, and go when it has nothing left, so a link that keeps up pays nothing: no memory, and no
byte in any header.

## Figures

One run each, **simulated** but for the first row. "Before" is 2195ced, or a little older for the first row and the last two, and "now" is 6477329, which has that day's other changes to the tree and to sessions too.

| | Before | Now | Floor |
|---|--:|--:|--:|
| An edit behind an import of 2 MB, on 352 kbit/s (real) | 6 s | under 2 s | 0.4 s |
| The longest wait after a fall from 352 to 2 kbit/s, with a queue of 2 s, and of 10 s (99th percentile now) | 617 s, 425 s | 35 s, 38 s | 6 s, 22 s |
| The same from 20,000 to 88 | 100 s | 3.2 s | 3 s |
| `thin-surge`: `delay_p99` | 10.5 s | 1.5 s | 0.4 s, or 1.2 s after a lost packet |
| … bytes an edit, and stability traffic in B/s | 6.53, 2,230 | 4.29, 16 | |
| … `memory_multiple`, which failed until [views changed too](#views-that-waited-for-a-checkpoint) | 211 | 106 | |
| `passes`: `delay_p99`, and bytes an edit | 16.5 s, 19.05 | 11.3 s, 19.59 | 5 to 9 s |
| `pastes`: `delay_p99` | 9.5 s | 7.4 s | 3 s |
| `short-passes`: `delay_p99` | 16.7 s | 13.8 s | 5 s |

With the second stream alone, `peak-short` went from 2.131 s and 3.513 bytes to 2.129 s and 3.513.

The floors:

- **An import.** Half a round trip of 700 ms, and one packet.
- **A failover.** The edit meets a full queue and is dropped. A later packet has to pass that queue to show it, and then the edit does: two queues, and a round trip and a half of 1.5 s.
  At 88 kbit/s few are dropped, which leaves one queue of 2 s and the way there.
- **`thin-surge`.** The way from a base to a ship is 0.4 s, and one packet in a hundred needs a round trip more. Fifteen open documents take about 1 of the link's 11 kB/s.
- **`passes`.** A camp's six open documents come to about 20 kB as previews, which is 2 s. Before that its wishes must cross, and it is a round trip of 1.7 s and a half until all has arrived: 5 s.
  Its own 9,400 edits take some 20 kB too, which is 8 s of its uplink, and 9 s with the way. Those are now the slowest pairs. Only net changes from a site that has no checkpoint could make them fewer bytes.
- **`pastes`.** The longest paste is about 100 kB, or 2.3 s on each ship's link that it crosses. A return is slower by a paste for each that it missed.
- **`short-passes`.** As for a camp's open documents in `passes`. But in the returns that we traced they came as keystrokes, since a council that is mostly away makes few checkpoints.

## The steep failover on real peers

Two **real** peers behind the kernel's NAT, on a very busy machine. Some 25 or 38 s into an import of 4 MB, the link falls from 352 to 2.4 kbit/s, with a round trip of 1.5 s and a queue of 10 s.
The shore then makes sixteen edits, 20 s apart. These are all the runs.

| The slowest edit of each run | | | | |
|---|--:|--:|--:|--:|
| The ship has the document open (46d53aa) | 27 s | 17 s | 25 s | 17 s |
| The same, at ef02a82 | 17 s | 22 s | 48 s | 17 s |
| It does not have it open (46d53aa) | 497 s | 465 s | 462 s | 491 s |

So the 410 s are gone for an open document. The slowest was always one of the first two edits, and from the third on none took over 15 s. Any other document still waits for
the bulk that had set out. `make test-networks ONLY=trickle` has a shorter form of the first row.

## Falling behind added work

With priority alone `thin-surge` was *worse*, at 21.7 s, and never caught up. A ship that holds only its open documents has a gap in its version for nearly every keystroke, and those gaps went everywhere.

| Where | What it cost | Now |
|---|---|---|
| Votes, and so cuts, since three of the five voters were ships | 3,900 B/s on each link. Hubs also compacted up to those cuts, and then had to send bases. | Such a voter votes for nothing new, for up to ten minutes. That alone gave 1.5 s. |
| Saying which of the neighbour's edits are on disk | 700 bytes every 2 s, an eighth of a camp's uplink, and for long after the gaps had closed | Whole spans, and a longer pause when there are many |
| A subscription to a new parent | 19 kB, or 7 s of that uplink | Single keystrokes are left out, and sent again. It is under 1 kB, but the worst delay of that run hardly moved (17.4 to 16.5 s). |
| Wishes made during an outage | Each was queued, and a document that had once been wanted kept its place | Only the net change is told, and what is no longer wanted goes to the back |

The last took the returning camps of `passes` from 18.8 to 12.0 s. Their own edits had been slow for another reason: a replay of a previewed document was taken for its markers, so every quiet
document passed the busiest.

## What failed

- **Parities for live packets while bulk fills the link** (ad2229d). Among camps of 88 kbit/s, `steady_p99` went from 2.1 to 1.9 s, but bytes rose by 2.4%, and `all_p99` from 30 to 36 s. Taken out.
- **Strictly strict priority.** On an uplink of 2 kbit/s, probes or ledger updates can take everything, and go on until somebody has caught up. The fuzzer found both. Bulk now gets a packet every 5 s.
- **Bulk passed a keystroke** that was still gathering in the live batch, and a subscription passed bulk that its sender had since withdrawn. Each gave a wrong text, in one seed of 2,200 and in five of 283,500.
  We had argued the order of what was *sent*, and only in the direction of the feed.
- **Keeping the queue at its threshold** kept the second stream open for ever under a light load. A long queue now goes to its end.
- **Five live packets a second** took a sixth of a link of 24 kbit/s in headers, once they no longer rode with the bulk. They are spaced out there. We noticed because `two-ships-return` missed its memory gate. In that run a
  renewed preview was refused, and the whole base fetched again. That race is still there, and costs minutes when it is lost.
- **The rate could settle at three times a trickle's**, since losing two packets in three had become usual. No more than 15% counts as usual now. Packets of bulk are also kept short there,
  which over twelve moments of failover took the worst wait from 75 to 44 s, with a queue of 10 s. With a queue of 30 s it is minutes either way.

## Views that waited for a checkpoint

With ragged votes held back, `thin-surge` makes no checkpoint for four minutes. A view was thinned only when cleanup looked at it, which is after a checkpoint, and only
of the markers in that cut. So a document of 850 bytes had 28,000 markers, and took 352 kB. About 150 kB of a busy view is its history and its unpacked leaves, which leaves room for some 12,000.

| Which markers stay | |
|---|---|
| None | An edit that is on its way often names one that was just made, so nearly every thinning would be followed by reading the document again. |
| Those since the stream counters of some time ago | It takes two copies of those counters for each view, 20 kB with 600 authors, and a rule for when to take the next. |
| **Those of the last 250 deletes** | Chosen. It takes 6 kB, needs no checkpoint, and is the same for a base, a preview and a lead. |

A view is now thinned at the end of the poll in which it passes 8,000. `memory_multiple` fell from 105 to 2.8, and to 0.8 at cc6b36f, where the run has another history. `delay_p99` is still 1.5 s.
The price is that late edits more often find their anchor dropped: views were made again 404 times in that run, against none.

## What is left

- In `thin-surge`, one run of 20 edits from a ship took over a minute to reach another ship that had its document open. The ships had leads at the time, but we have not traced it.
- An open document's own catch-up goes live, and so still holds up edits after a failover. One that is opened while its base is under way as bulk waits for that.
- Towards the root, nobody says what is open. An import of files under 700 bytes passes for typing there, and only documents that the sender has open pass it.
- A slow processor gets the same priority [by a throttle](overload.md#open-documents-on-a-slow-processor), unless it is a hub's.
