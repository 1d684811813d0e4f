# What the fixes since 0d7b917 cost

Old and new in turns, three times each, on 32 idle cores. The two runs went side by side.

| | 0d7b917 | a12c901 |
|---|---|---|
| `driftline-lab run scenarios/smoke.toml --mode real`: `save_p99`, ms | 26.0, 27.4, 26.1 | 29.4, 29.2, 30.3 |
| `driftline-lab run rigs/cases/memory-behind.toml --mode sim --threads 4`: processor, s | 93, 97, 92 | 273, 278, 274 |
| The same: `memory_multiple` | 4,079 | 2.47 |

The load is large pastes and deletes in open documents, on a fleet that falls behind. In a profile, over half of the time goes to reading journals and applying them,
as when a [trimmed view](bugs/views-outgrow-their-text.md) is built again.

`peak-short.toml` on 600 real processes, in the same way. The fixes between these two include hashes of values, resumable transfers and larger rounds of parity:

| | 23eaa1c | 8624f4f |
|---|---|---|
| Gates | failed three times | passed three times |
| `delay_p99`, s | 3.4, 2.9, 3.0 | 2.9, 3.1, 3.2 |
| `save_p99`, ms | 309, 218, 270 | 235, 226, 200 |
| `bytes_per_edit` | 4.08, 3.93, 3.97 | 3.97, 3.95, 3.91 |
| Largest peer, MiB | 85, 79, 81 | 95, 89, 93 |
| Processor, s | 4,609, 4,239, 4,385 | 3,946, 4,017, 3,878 |

[The second sync](bugs/second-sync-slows-a-shared-disk.md) takes `save_p99` from under 80 ms to over 200 where 600 real peers share one disk, and
[stubs](bugs/stubs-cost-over-four-bytes.md) take an edit from 3.5 bytes to 4.3. The page's keystrokes, search and `import` were not timed.
Each bug's file has its cost in formats and availability.

## Signatures, fences and chunks

`peak-short.toml`, simulated, at 88f13e35 and with signed epochs, the voters' fences, samples and chunked greetings. Three runs each, in turns, on a machine that ran nothing else. All pass.

| | delay_p99 | Bytes an edit | Memory multiple | Processor time of the simulation |
|---|--:|--:|--:|--:|
| 88f13e35 | 2.1 s | 4.31 | 0.57 | 1,358, 1,256, 1,142 s |
| With those | 2.3 s | 4.29 | 0.57 | 1,306, 1,252, 1,098 s |

The delay is of one seed, and its cause was not sought. Real processes were not timed, and nor were the four syncs a minute that renew a folder's birthmark.
