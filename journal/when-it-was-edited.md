# When a document was edited, and whether more is coming

## Dates

`changed` was the time of arrival. After three days at sea every document that had been touched said "just now".

| Option | Costs | Is wrong by |
|---|---|---|
| A time in each change | at least a byte, where an edit takes 3.4 | the author's clock |
| The time of the change's basis | nothing | days: an idle fleet makes no checkpoints, and a ship hears of none |
| Calling it `arrived` | nothing | nothing, but it is not what anyone wants to know |
| **An age for each document that is sent late** | its name and a few bytes, once | minutes |

Only the last was built. A live change is dated by its arrival. That fails for what was handed to a link just as it went down,
since a session never times out, so the sender's clock also ticks in the stream. Ages and ticks are spans, so a wrong wall
clock spoils no other peer's dates.

Simulated, on `peak-short.toml`, with the warning below. Any change gives a run another history, which alone moves `delay_p99` by about 0.05 s.

| | `bytes_per_edit` | `delay_p99` |
|---|--:|--:|
| Before, seeds 1 to 3 | 3.436, 3.444, 3.491 | 2.21, 2.13, 2.45 |
| An age for anything over a minute old; each relayed warning in its own packet | 3.456, 3.461, 3.508 | 2.25, 2.18, 2.44 |
| **Over five minutes on a thin link; warnings leave with the next batch**, seed 1 | 3.439 | 2.21 |

**A wrong turn.** We first saved a date by writing the document's entry. A fold writes that too, with the base, and without
logging either. So after a power cut the entry described a base that was not there, and the peer sent a neighbour a wrong text. The storm
of damaged bases caught it in its twentieth seed. Dates now have slots of their own.

## "Up to date" with 126 of 2,001 documents

The sender did say what it owed, but in order with the changes, behind ten seconds of siding. It must: a document is fresh
only once they have come. One long paste did the same with nothing owed at all. So a second word goes *ahead* of any queue of over a
second, and is only shown to people. Putting it into the count of what is owed would have moved parents and held up claims.

The report named only the importer's child. Its parent said "up to date" too, because it goes by one neighbour's word,
and so did every other branch. Status now adds up all neighbours, and one bit tells the rest of the tree.

## Fresh after a week in a bag

The steady clock stands still in a suspend, so a link seemed alive for up to half a minute after waking. A clock that counts
suspends would have aged the fleet by a week, and so hurried removals. Instead a peer that finds over 45 s between two polls, by
either clock, subscribes afresh, and nothing is fresh until that is answered.
