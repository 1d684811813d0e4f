# A hub in a rush

## The problem

In real `target.toml` a hundred ships hand in some 50,000 edits at once, during the surge. At 1c7febd1 the hubs then computed for 90% of nine seconds, and the run's `delay_p99` was 7.9 s. One host was half stolen; b07357ca had 4.8 s.
Taking the changes in was 8% of that time, and coding them for each child 43%. Most of those children do not have the document open.

A turn coded 20 kB of such changes as they came, and then 40 kB of backlogs, which is some 50 ms. Whatever arrived meanwhile waited for that, at every hub on its way.

**The floor** is what [`rush.toml`](../scenarios/rush.toml) takes with no processor time: a median of 1.4 s and a slowest hundredth of 2.0 s, for the edits that the ships bring back.

## The changes

| Change | What it does |
|---|---|
| Backlogs get the rest of a short turn | 10 kB, less the changes that the turn has passed on, and always one piece. So they wait while changes pour in, with no threshold for a rush. A turn's allowance of work has since replaced the bytes. |
| Links between hubs go first | Their live data gets the uplink before any ship's, and their share of it is not divided among the ships. |
| Children are listed by folder (`audience.rs`) | A change is offered only to those that hold it. |
| A root asks its links for their word once a turn | Seals asked once for each document with a pending seal: 13% of the simulated hubs' samples. |
| One copy of what is deferred (`stretch.rs`) | Changes in a row to one document are encoded once, and each queue takes a pointer. A link decides once for all of them. |
| Every child at another site follows one account of ids | Only those with chosen folders did. Looking ids up was 13% of a hub at the real peak. |
| Batches between hubs are cut into pieces | One message had up to 196 kB, and took 6 MiB to decode. |
| A bulk channel counts once a link is bound to open it | See the wrong guesses. |

## Figures

`rush.toml`, seed 1, once each, with 7 s to settle, so none passed the final check. The delays are those of the edits that the ships bring back. All rows have the list by folder and the root's one question.

| | Median | Slowest 1% | `delay_p99` | Largest heap, MiB |
|---|--:|--:|--:|--:|
| Before | 1.9 | 2.9 | 2.8 | 44.8 |
| Only short turns | 1.8 | 2.4 | 2.4 | 57.8 |
| Only links between hubs first | 2.1 | 2.9 | 2.8 | 45.2 |
| Both | 1.9 | 3.0 | 2.6 | 57.6 |
| And one copy, one account, and a new table in each coder | 1.9 | 2.5 | 2.5 | 65.7 |
| And [lean coders](lean-coders.md), and pieces | 1.7 | 2.7 | 2.4 | 45.7 |
| And the allowance, the count of bulk channels, and less slack | 1.6 | 2.3 | 2.3 | 36.1 |

Differences of 0.3 s in the slowest hundredth are noise. **The one copy was not measured by itself**: the coder's new table came with the same build, and hid it. It shows in the heap's profile, where the queues take about 1 MiB.

Before the simulator had a processor, we charged each hub's turn a multiple of the time that it really took. Those runs do not replay, and the machine was crowded.

| Slowest 1%, s | Twice | Four times |
|---|--:|--:|
| 1c7febd1 | 5.9 | |
| The list by folder and the root's one question | 3.2 | |
| And 10 kB of backlogs a turn | | 5.1 |
| Less what the turn has passed on | 2.4 | 5.2 |
| And links between hubs first | | 3.1 |
| And a wider first window between hubs | 2.2 | 2.9 |

So links between hubs gain only when the hub is starved. The one account saved 4% of a hub's time with 30 children that hold everything, in two pairs of runs. That fleet has 31 streams, where the peak has 600.

**Real** `target.toml`, once, at c3af8c42, which has the first four changes and others' work: `delay_p99` was 3.6 s, and the largest hub 179 MiB.

## What was not taken

| Option | |
|---|---|
| Code nothing unwanted for 0.7 s after 2,500 changes in 0.2 s | A prototype gained as much, with both numbers set by hand. |
| Mark deferred documents as owed | Not built. Each child would read the journal again, and keep its own ids meanwhile. |
| A wider first window between hubs, as for 8 or 2.7 Mbit/s | The first gained 0.3 s while the root heard a whole rush in one turn. The second gained nothing once turns were bounded. After a failover it would queue that much on a thin link. |
| Defer between hubs from 10 kB, and not 80 | The same to 0.1 s. |
| Let a large change go live beyond the limit on bulk channels | The same bytes and channels exactly. |
| More threads, or the site's second peer | Not built. What someone is waiting for fits one thread. |

## Wrong guesses

- **That offering was 42% of the rush.** Two thirds of that was coding, which happens inside the offer. Asking links that lack the folder was about 5%.
- **That a smaller quota could only help.** A link that found the turn spent still chose bulk, but opened no channel, so it was not counted against the limit of eight. In a rush most children passed that limit, and each took a copy of its coder.
  The simulated heap grew by 13 MiB, which we first put down to the queues, and then to large changes. The real hub grew by 23.
- **That the order of packets is harmless where the uplink has room.** With links between hubs first, a site that claims a hundred times its rate stayed a hub, and `delay_p99` was 45 s in four seeds of six.
  One train of its gauge was disturbed, and ended a check whose last train had found it slow. Such a check now takes another.

## What stands in the way

- A hub still codes each change for each child with chosen folders, and is busy for seconds after a rush. Documents that nobody has open take that long: `all_p99` stays at 4.5 s.
- Each returning child's open documents cost a net change or a replay: 10% of the real rush.
- **A hub of `bad-day.toml` keeps a set of ids for each child that is behind**, with a hole for each burst of typing that it has yet to send. At ebf6ce81 those were about 50 MiB of the worst hub's heap, and its bulk channels' coders 10 to 14.
  Their lists now grow by an eighth, and still took 36 MiB of 88 at a simulated hub with 30 such children, which had 470,000 edits to share. To be rid of them a debt must be a place in a journal, which a compaction does not keep.
