# When all return at once

## The problem

Real `bad-day.toml` had a `delay_p99` of 36.7 s at 8.1 bytes an edit. [Its phases](a-bad-day-at-full-size.md) blamed the hubs' work for each child.

[`bad-day-quick.toml`](../scenarios/bad-day-quick.toml) has the same blackout on 30 peers. Each simulated peer was made to print every message that came from another site, and the lab every sampled pair.
All figures are simulated, one run each, unless they say otherwise.

## What a site is sent

| kB on a link from a hub, at 1c7febd1 | Text | Seals |
|---|--:|--:|
| Open documents | 180 | 210 |
| The others, as changes | 900 | 1,330 |
| The others, as net changes and previews | 450 | 220 |

The open documents of the slowest sites come to 780 kB, which is 18 s of their links.

## The tenth that waited 87 s

This was traced in the quick fleet with nine sites out for six minutes, where three of them waited 40 s. They had the document open when the edit was made, just as their link failed, and closed it during the outage. The pair still counts, and the document had gone to the back of some 3,000.
The same happens to one that is closed in the first seconds of a return, and then all its 19,000 edits count. One such document made the whole slowest hundredth of the quick fleet.
It now goes first among those that nobody has open, since it is also the likeliest to be opened again.

**Wrong guess:** that a preview hid those edits until its markers came. No peer had said that it was hiding any.

## The changes

| Change | Where | Before | After |
|---|---|--:|--:|
| A document that was just closed goes first of the rest | `delay_p99` of the quick fleet | 81 s | 21 s |
| Seals wait with their own text, and go ahead of no other | Its median, in the same two runs | 5.4 s | 4.5 s |
| A delta is coded once for all neighbours at one level | Deltas coded for twelve ships, in the test | 100 | 16 |
| A journal is not compacted while it is owed, and goes instead of a longer delta | `all_p99` of the test's four ships | 89 s | 63 s |
| | Their bytes an edit | 16.1 | 15.2 |
| The leader holds back its own ragged vote, as other voters do | Seen once, with a leader on a thin link | A cut of 108 kB, live on every link, and again on each bulk channel | Not run again |

**Wrong guess:** that a net change is the smaller. Where thirty sites have typed apart, it takes 2.9 to 3.3 bytes an edit, and the link's coder 2.6. It also repeats whatever has come already.

Real `bad-day.toml` on twelve hosts, once each. The later build has the changes above and cheaper seals, among others, but no recordings. So it does not say what each gained.

| | 1c7febd1 | ebf6ce81 |
|---|--:|--:|
| `delay_p99` | 41.5 s | 28.1 s |
| Bytes an edit | 8.17 | 7.09 |
| `all_p99` | 2.3 min | **3.3 min** |
| Largest hub | 172 MiB | **199 MiB** |

The two that rose are likely the price of replays in place of net changes, on hubs whose threads were full. That was not measured apart.

## Recordings

On real hubs, 64% of the first half minute went on coding the same changes for each child: 30% as they came, and 34% from the journals. A hub's uplink carries what two cores can code.
No checkpoint has those changes for 20 s or more, so there is no net change to share.

| Option | |
|---|---|
| Wait for a checkpoint, and share its delta | Not built. The wait is longer than the whole return should be, and the delta is no smaller. |
| One bulk stream that all children follow in step | Not built. Each child would get its open documents twice, a tenth to a quarter of all. |
| A [lead](markers-not-yet-merged.md) | It has two standing faults. |
| **Code a stretch of one journal with a coder of its own, and send those bytes to every child that lacks nearly all of it** | Chosen. |

A recording names the last id of each stream before it, so whether it may go does not rest on the journal's order. It holds only changes, which the receiver takes like any others.
It costs about 6% more bytes than the link's coder, and repeats what the child typed itself. So it goes only while the children that are behind can take 2.5 Mbit/s together.
Meanwhile a flood of changes makes its documents owed at once, since what goes live or into a child's queue is coded for that child alone.

The quick fleet with one hub for 29 sites, at half a core, until 40 s after the return:

| | Median | 97% | 99% | kB that were coded for one child alone, of open documents |
|---|--:|--:|--:|--:|
| No recordings | 11.8 s | 19.9 s | 20.6 s | 241 |
| Recordings | 10.4 | 17.4 | 18.6 | 74 |
| … and the longest open document first (not kept: see below) | 9.7 | 16.7 | 17.8 | 63 |
| … or a tenth of the queue of deferred changes (kept, for its memory) | 10.4 | 17.3 | 18.8 | 73 |
| … or recordings from 8 kB, not 32 (7% more bytes in bulk; not kept) | 10.4 | 17.5 | 19.2 | 77 |
| … or the longest first, with as much going live as ever (not kept) | 10.4 | 18.3 | 24.5 | 77 |
| … or the text ahead of its seals (not kept) | 8.3 | 13.1 | 14.2 | 62 |

In those 40 s a site received 1,200 kB with recordings, and 860 without. The simulator charges less than half of what coding took on the real hubs.

Another fleet had four ships of 26 return in a surge, to a hub of half a core. Its `delay_p99` was 4.9 s without recordings, 5.0 s with them, and 5.5 s with the longest document first. So the cheapest goes first, as before.
Children with chosen folders have few documents in common, and get no recordings.

A replay now keeps an eighth of a long journal at a time. A simulated hub had held 14 MiB of them for 30 children. A real one now held 0.9 MiB at its peak.

## The text ahead of its seals

It would gain four seconds. But a word that nobody wrote would then show unmarked for as long, or until the next contact if the link failed just then, and whoever edited there would break seals that they had not seen.
That is the same price for which [it was taken out before](seals-in-a-long-return.md#seals-that-let-the-text-pass). [`text-before-seals.patch`](text-before-seals.patch) has it.

## What stands in the way

- For its first six seconds the hub sends next to nothing. It takes in all that its children bring, open or not, in turns of up to 2.5 s.
- Seals are half of the bytes of the open documents, and go first.
- A document that only one or two children have open is coded for each, which is a fifth of those bytes.
- A hub keeps the ids that each child in debt has, with a hole for every burst of typing. That was some 40 MiB of a real hub's 160. The last id of each stream in each owed document would do, if a change that is issued again could be told apart.
- A document that was closed in the outage goes first only once. If an edit to it reaches the hub after that, as one does from another site that was out, it goes to the back. That is a guess at the few pairs that still take minutes.

## Other fleets

The later builds have other changes of the same day too. All passed their gates.

| | `delay_p99` at 1c7febd1 | With recordings | Bytes an edit, likewise | |
|---|--:|--:|--:|--:|
| The quick fleet, with a longer time to settle in the second | 81 s | 17.5 s | 8.6 | 8.1 |
| `passes`, cut to 8.5 hours | 37.2 s | 37.0 s | 22.2 | 21.1 |
| A fall from broadband to thin links, on 84 peers | 4.3 min | 3.5 min | 13.9 | 13.8 |

`heal`, `half-returns` and `no-checkpoints` were not run.
