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

They had the document open when the edit was made, just as their link failed, and closed it during the outage. The pair still counts, and the document had gone to the back of some 3,000.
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
