# The first three seconds after an outage

## The problem

In `peak.toml`, 8% of the open pairs wait out an outage and 3% a stall, half of them at the author's end. `delay_p99` is
roughly the 90th percentile of those, so it is decided in the three seconds after a link comes back. We wrote down every
message that a hub and a ship put on the link in that time, and found that little of it was the link's fault.

All figures are simulated, one run each. "Small" is 4 hubs and 8 ships, with outages of 1 to 11 minutes at 1,000 edits a
second. "Quarter" is the first 22 minutes of `peak.toml` with a quarter of its sites.

## What the trace showed

| Found | Cost | Now |
|---|--:|---|
| The hub fell silent after 0.35 s. The ship's first probe acknowledged an old packet, which started the clock for the next acknowledgement, and an overdue link takes no more. | 0.5 s | The clock starts afresh with the link. |
| After 90 s only the ship probed, so it learned a one-way trip later than the hub that the link was back. | 0.4 s, upwards | Both probe for as long as the link was busy, up to an hour. |
| The ship sent its own documents in the order that they were first typed in. | about 0.3 s | Busiest first, by how many changes had been coming from the fleet. |
| Each preview was followed by its journal, which shows a sixth as many edits for its bytes as the next preview. | 0.1 s a document | Previews first. |
| A checkpoint during the transfer made the hub send the same preview again. | 0.3 s, sometimes | A replay instead. |
| Parities stopped after the first round trip, and never covered what was sent again, though one loss holds up all behind it. | 0.85 s, in about a third of returns | Three seconds of parities, for 12% of those bytes. |
| Batches waited 100 ms on each hop between hubs and inside a site. | 0.1 s | 40 ms if someone is waiting. |

| Small | Before | After, `bdfcd55` |
|---|--:|--:|
| Median after the author's outage | 2.30 s | 1.20 s |
| Median after the receiver's | 2.01 s | 1.63 s |
| `steady_p99` | 1.03 s | 0.92 s |
| Bytes an edit | 4.05 | 5.17 |

The costs are estimates from the traces; the changes were measured together. The bytes are mostly the hubs' own links, which
weigh ten times less in the full fleet. There `delay_p99` went from 3.2 to 2.8 s, and bytes from 3.37 to 3.51.

## A late edit in an old gap

Next came a puzzle. A site that stalled for a minute, just after *another* ship had returned, was sent 60 kB for a document
that should have taken 5. The ship's edits were anchored at text that had long been deleted, so they lay deep inside long
stretches of markers. A net change counted only live characters as landmarks, and restated the whole gap around anything
that did not stand at its left end. [We had thought that rare](net-change.md). It is what every return does.

A marker whose delete is not yet stable cannot have been purged by either side, so it serves as a landmark too (`f4403e0`).
The price is that both ends must agree on what is stable. A receiver that has purged further asks for the whole base, which
happened in one of 4,000 fuzz seeds.

| Quarter | Before | After |
|---|--:|--:|
| `delay_p99` | 3.31 s | 2.66 s |
| Median of the worst stall | 4.95 s | 2.54 s |
| Bytes an edit | 4.05 | 4.02 |

With both, the full `peak.toml` has a `delay_p99` of 2.43 s at 3.50 bytes an edit (`ed29b9d`).

## What it costs elsewhere

On 600 real processes, `peak-short` takes 3.8 bytes an edit where the baseline took 3.1, though not all of that is from
here. With few sites, the hubs' links and the probes are a large share of all bytes. `twenty-minutes-away.toml` went from 4.15 to
5.65 bytes an edit. Its `steady_p99` fell from 0.45 to 0.31 s, but its `delay_p99` rose from 7.1 to 7.8 s: there that is
the very last open document, which waits behind the parities and the others' previews. We took the main number's side.
Probes into a dead link are counted, though nobody pays for them. `HURRIED_PACE` is the one value to change.

## What is left

The link. A site has some fifteen documents open, the busiest five of which take 5 to 18 kB each as previews. From 0.9 s on,
the link is full of just those.

Two ways round that were thought through and not built:

- **The bare text first, and its ids after.** Ids and keys are probably over half of a preview. But text without ids cannot
  take an edit. If the link dropped again in between, the peer would have to take back what it had shown, or refuse its
  user's typing for days.
- **Sending the backlog round and round during the outage**, to save the probe's 0.5 s. By arithmetic that adds half to the
  bytes.

## Wrong guesses

- That the pause was a window sized by a bad first guess of the round trip. The guess was good.
- That the 60 kB were cuts with many holes, or a purge that had passed the site by.
- That faster probes could not slow anything. A test of failover went from 2.8 s to 3.5 s. The change had only moved which
  packet was lost: one lost knock had always cost 0.7 s, in one seed of sixteen. A gateway now knocks twice (`9568818`), and the
  worst of those seeds takes 3.2 s.
- That a parent could stop probing once the fleet's news named its silent child as present (`bebbb4b`). That news is an echo
  of its own, so it stopped every time. The median after an author's outage went back from 1.5 to 2.1 s, and we saw that only
  in the next full run, since the same run's other gain hid it. It has a test now.
