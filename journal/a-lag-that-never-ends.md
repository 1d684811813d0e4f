# A lag that never ends

In a real fleet someone is always away, so cleanup is always about nine days behind. `churn-busy.toml` asks whether a peer stays level then, with nightly restarts,
a site that is too thin for every keystroke, and a newcomer on a thin link of its own. It has 11 peers and 36 days, where `churn.toml` has 43 and 72.

All figures are simulated, one run each, with the code of 8c0a5b4 or a little older. **The file as written has not been run to its end**: that takes about 40 minutes of one core.
Unless they say otherwise, the figures are from that file at a tenth of its rate, 0.5 edits/s.

## A root waited for its last marker

The first run failed its bound, with a `cleanup_lag` of 15 days. A document that gathers its 50,000 markers over six days becomes a root that spans those six, and nothing
of a root was purged until all of it was stable. Busier documents have shorter roots, and quieter ones have none, so a test with one busy document could not show it.

| Option | |
|---|---|
| A higher threshold | It only moves the band of rates at which this happens. |
| Making a root after a day | Every document of a real fleet would have segments, and one that turns busy late still has old markers in its root. |
| **Purging the root in place** | Chosen. If no segment has an edit from before the stable checkpoint, the result is just what a purge before the first segment would have left. |

The lag is now 9.0 days, and `churn.toml` has the same. A segment with late edits still makes its root wait.

## What is level, and what is not

The most in each three days, from the report's `footprints`, in MB. The simulator has no processor time, so a start is measured by what it reads.

| | Days 21 to 24 | Days 33 to 36 | |
|---|--:|--:|---|
| Heap of a base | 2.0 to 4.2 | 3.0 to 5.1 | No trend beyond the noise of flushes |
| Disk of a base | 17.8 to 19.5 | 18.3 to 20.0 | About 3.4 is content, and the rest logs and layers |
| A base's start | 3.2 to 4.9 | 5.1 to 5.8 | **Still rising** |
| The thin site: heap, disk, start | 1.3, 4.5, 1.8 | 1.3, 5.3, 3.0 | **Still rising**, but for the heap |
| A ship's start, just before it returns | 10.0 | 13.0 | Its first return, and its second: **rising** |

On one base, from day 21 to day 36, with 177 streams and then 332:

| kB | Day 21 | Day 36 | Why it grows |
|---|--:|--:|---|
| The ledger | 110 | 344 | Claims are kept for ever, and each cut names every stream. |
| The council's waiting cuts | 96 | 183 | Streams, in proportion. |
| Bases, segments and summaries | 2,447 | 2,706 | Nearly level from day 27. We think that the rest is streams. |
| Journals and receipts | 253 | 240 | Level. |

A ship has 4.3 MB of reports after two returns, which nobody dismisses in a scenario, and a start reads them all. So what still grows is streams, claims and
reports. None of those is ever retired yet.

## The newcomer misses

It should fetch at most three times the live text of 0.4 MB. On 88 kbit/s:

| | Until it acknowledges | Times the text |
|---|--:|--:|
| At 0.5 edits/s | 1.14 MB, 2 min | 2.9 |
| At 5 edits/s, beside two bases, when a member had been away for nine days | 8.4 MB, 13 min | **21** |

That is nine days of markers. A base has every marker, and a peer that has just been admitted does not acknowledge on a preview. To let a newcomer do that would bring its acknowledgement
forward, but the markers would follow all the same. To spare it those, it would have to live on previews for the whole lag, and could neither compact nor relay. We have not built that.
