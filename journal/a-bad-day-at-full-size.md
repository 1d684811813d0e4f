# A bad day at full size

## The question

At b07357ca, `bad-day.toml` refused 66,149 valid edits, with a `delay_p99` of 82 s, a `save_p99` of 2.0 s and 173 MiB on the largest peer. Its 600 peers then took up to 96 cores, so one machine cannot play it:
a starved host decides the result. Fleets of 16 show each cause, but not whether their cures add up.

Does it now refuse nothing, within 40 s, 0.3 s and 140 MiB? If not, in which phase and on which peers does the time go? Twelve hosts of eight cores are the fewest on which the hubs did not wait for a core.

## The answer, at fd5515a3

One run, with `driftline-lab host` on twelve virtual hosts. It passed every gate, and the lab kept up. That build has no rule for the fleet, views that keep their markers, and the fence.
It lacks the thin old copies, the cheaper waits for awaited edits, and the mended check of a typist's keys.

| | b07357ca | fd5515a3 | Must | Goal |
|---|--:|--:|--:|--:|
| Refused as `busy` | 66,149 | 0 | 0 | 0 |
| `save_p99` | 2.0 s | 0.07 s | 0.3 | 0.1 |
| `delay_p99` | 82 s | 36.7 s | 40 | 20 |
| Largest peer | 173 MiB | **166 MiB** | 140 | 110 |
| Bytes an edit | 10.4 | 8.1 | | |

It saved 1,252,713 edits, and answered 117 with `base-too-old`. The median peer took 82 MiB, and 99% at most 95, so the miss is the hubs'. The slowest save took 3.7 s.

| Phase, in seconds | Limit | Median edit | Slowest 1% | Half the peers | 90% | The last | Hub: computing, waiting for a core, on disk, uplink | Save: slowest 1% |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Calm | 0.9 | 1.2 | 1.9 | 4.3 | 11 | 51 | 11%, 2%, 0%, 8% | 0.03 |
| A quarter return, and a hub dies | about 5 | 1.5 | 10.2 | 15 | **87** | 139 | 25%, 4%, 0%, 29% | 0.04 |
| All return | about 10 | 10.1 | 43.9 | 26 | 50 | 136 | 49%, 19%, 1%, 62% | 0.32 |

The limit is reasoned: a site's open documents lack some 300 kB after the blackout, at 44 kB/s. In the return the hubs are busy or queued for two thirds of the time, while stations and ships wait for input for 80% of theirs.
98% of the slowest pairs are those of a receiver that was out. So the hubs' work for each child comes next. [A later trace](when-all-return-at-once.md#the-tenth-that-waited-87-s) says why a tenth of the peers wait 87 s in the first return.

## Does the peak collapse without the rule?

A run of real `peak-short` at 572803f7, on one machine with 32 cores, took twice the processor time of b07357ca and was killed. The lab's look at previews then had no bound, which explains the kill, and perhaps not the time.
So both builds played it side by side, each on four hosts of eight cores. The hosts were slow, and began about 50 s late, so compare the two only with each other.

| One run each | b07357ca | 6108cf57 |
|---|--:|--:|
| Gates | Fails: refuses edits as `busy` | Passes |
| `delay_p99`; `save_p99` | 13.5 s; 2.2 s | 11.2 s; 0.6 s |
| Bytes an edit; largest peer | 8.8; 138 MiB | 8.2; 141 MiB |
| `base-too-old` | 5 | 100 |

## The quick blackout

Sixteen real peers, one document and 183,000 edits, of which b07357ca never caught up. One run at 8f45414b, beside a build, passed with a `delay_p99` of 31.4 s, a `save_p99` of 11 ms, 9.7 bytes an edit and 140 MiB. It answered 109 edits with `base-too-old`.
