# Catching up: replay, net change, or the text first

## The problem

In `peak.toml` some 5% of the pairs wait out an outage, so `delay_p99` is about the 80th percentile of *their* delay: how
soon a ship's open documents are fresh after 20 minutes away. By then a busy document has had 48,000 edits, and has been
rewritten several times over.

## Options

All figures are simulated, one run each. The first table is `scenarios/twenty-minutes-away.toml`, whose pairs after an
outage are shown alone.

| | Code | Median | 99th percentile | `all_p99` | Bytes an edit |
|---|---|--:|--:|--:|--:|
| Replay the edits, open documents first | 36f912e | 12.9 s | 30.2 s | 87 s | 3.80 |
| Net change, markers and all | f22a009 | 12.6 s | 26.9 s | 85 s | 3.75 |
| Preview first, markers later | 89c4019 | 6.1 s | 8.2 s | 60 s | 3.87 |
| The same, most rewritten document first | 27b8798 | 3.1 s | 7.5 s | 72 s | |

The last row has three minutes less load, and parity packets, which cost a tenth more bytes. On `peak.toml` cut to 23
minutes, previews took `delay_p99` from 7.0 s to 3.9 s. Cut to 22 minutes, the order of documents took it from 4.4 s to
3.5 s. The replay build could not be run there: its journals outgrew a simulator with 48 GB.

We chose the last. It costs a second copy of a document on disk while its markers are on the way, 3% more bytes, and a
good deal of care: see below.

## Wrong guesses

- **"The net change is the win."** It gained almost nothing over replay. A coded keystroke is under 2 bytes, and a marker
  costs about as much as the keystrokes that made it. Only leaving the markers out makes the time depend on a document's
  size rather than on the absence.
- **"Send the cheapest document first."** That keeps the fewest *documents* waiting, but the cost was judged by the base,
  markers included, so the busiest went last. Their previews are small, and stand for most of the edits.
- **"A preview is only a cache, so it cannot lose anything."** It could lack the anchor of the receiver's own unsent edit.
  [A review](review-of-the-library.md) found that; the fuzzer had not.
- **"One limit on a batch will do for every link."** 6 kB suits a satellite link. Inside a site, where changes are ten
  times larger and arrive in lumps, the surge overran it, and documents fell from live to owed and back all the time.
  Delays hardly moved, because the simulator charges nothing for processor time. We noticed only because the surge took
  eight times as long to simulate, for four times the edits: three quarters of a profile was reading journals again. A larger limit on fast links
  cut the processor time of a 300-peer run from 425 s to 274 s (df43e74).

## Two smaller choices

Within a site we send whole bases as they lie on disk. Coding a net change takes longer than 100 Mbit/s takes to carry
the base, and a gateway would do it once for each of its peers.

A neighbour that lacks more than 150 settled changes of a document gets a net change even if the journal would do. Long
replays left a hole in its version for each burst of typing, and with few authors, moving memory, which we put down to keeping those sorted, was a quarter of
the profile while a site caught up. (That [fed a collapse](one-disk-for-600.md), and now holds only for open documents on thin links.)

## After days, not minutes

[Long absences](long-absences.md) has what broke when the same design met three days of markers.
