# Runs of the peak, old beside new

[Performance](../docs/performance.md) has the present figures, and what each means.

600 real processes on one machine with 32 cores and one disk, which ran nothing else. Old and new took turns, and these are
all the runs, in order.

    driftline-lab run scenarios/peak-short.toml --mode real --report OUT.json

| | `delay_p99` | `steady_p99` | `all_p99` | `save_p99` | `bytes_per_edit` | Resident, largest peer |
|---|--:|--:|--:|--:|--:|--:|
| [Baseline](baseline.md), d96c655, **failed** | 5.10 s | 5.15 s | 26.5 s | 241 ms | 3.17 | 69 MiB |
| ce6d982 | **2.40 s** | 2.25 s | 4.7 s | 8 ms | 3.55 | 71 MiB |
| Baseline | 3.78 s | 3.77 s | 10.3 s | 209 ms | 3.09 | 63 MiB |
| ce6d982 | **2.31 s** | 2.12 s | 4.6 s | 9 ms | 3.53 | 71 MiB |
| Baseline | 3.98 s | 3.93 s | 11.9 s | 226 ms | 3.06 | 63 MiB |
| ce6d982 | **2.44 s** | 2.26 s | 4.8 s | 12 ms | 3.55 | 71 MiB |

The new code is 40% quicker at the median and takes 18% less processor time, for 15% more bytes, 13% more memory and 27% more disk. In so short a run
the slowest hundredth is mostly steady pairs, presumably those that wait for the hub that loses power. The run that failed ended with markers left:
when the load stops, all 600 peers rewrite their documents on one disk, and the scenario gives them two minutes.

`back-from-a-surge.toml` in the same way, before and after the long turns, the short entries and the siding:

| | `delay_p99` | `steady_p99` | `save_p99` | `bytes_per_edit` |
|---|--:|--:|--:|--:|
| 55a3913, whose third run ended with markers left | 4.57, 5.50, 3.92 s | 2.35, 2.35, 2.12 s | 71, 61, 37 ms | 3.33, 3.28, 3.19 |
| ce6d982 | 3.58, 3.23, 3.34 s | 1.98, 1.93, 2.00 s | 11, 9, 9 ms | 3.00, 2.97, 2.98 |

The ranges of `delay_p99` do not overlap, but the old runs differ among themselves by more than the gain, so three runs do not establish it.

Four earlier comparisons on the same kind of machine, also in turns:

| | Baseline | New |
|---|--:|--:|
| `peak-short`, against a56e936, of which two runs ended with markers left | 3.75, 3.96, 3.70 s | 2.59, 3.01, 2.34 s |
| `peak-short`, against f4403e0 | 4.62, 3.64, 3.74 s | 3.30, 2.90, 2.71 s |
| `peak-short`, against 56086ec | 4.15, 4.28, 4.38 s | 6.23, 7.99, 5.16 s |
| 45 s of outages and a minute's surge, against 877df00 | 3.92, 3.22, 3.94 s | 2.08, 2.37, 2.17 s |

We never found out why 56086ec was worse. The last was stopped too soon for cleanup, and failed that gate on both sides.

## Since 9923177

The log's copy, parity and the scrub came after that commit. `peak-short` in the same way, three runs of each, before the presumed cut:

| | `delay_p99` | `save_p99` | `bytes_per_edit` |
|---|--:|--:|--:|
| 9923177 | 2.38, 2.40, 2.38 s | 32, 54, 14 ms | 3.59, 3.59, 3.56 |
| With those | **5.61** (on a busy host), **2.62, 2.51 s** | 474, 105, 85 ms | 4.12, 3.68, 3.66 |

So it was slower, and it wrote 23% more and took 10% more processor time. Four shortened runs did not repeat that: 9923177 gave 2.54 s, and
the newer code 2.47, 2.77 and 2.43 s, the worse the busier the host was. [The journal](was-it-slower.md) has what we looked for.

Again in turns, after links had learned to find their rate. All six passed every gate. The host had other tenants, and its waits differ widely.

| | `delay_p99` | `steady_p99` | `save_p99` | `bytes_per_edit` | Processor | Waited for the host's cores |
|---|--:|--:|--:|--:|--:|--:|
| 9923177 | 3.34 s | 3.30 s | 355 ms | 3.68 | 3,364 s | 431 s |
| fcb2790 | 2.75 s | 2.56 s | 19 ms | 3.83 | 3,302 s | 25 s |
| 9923177 | 2.36 s | 2.24 s | 7 ms | 3.56 | 3,087 s | 131 s |
| fcb2790 | 2.60 s | 2.48 s | 106 ms | 3.92 | 3,607 s | 288 s |
| 9923177 | 2.39 s | 2.18 s | 7 ms | 3.54 | 2,995 s | 27 s |
| fcb2790 | 2.37 s | 2.27 s | 24 ms | 3.87 | 3,494 s | 189 s |

The new code's worst run had the quietest host, so the host does not explain it. Pairs whose receiver lost power were slower in every new run: 1.4 to 1.5 s
at the median, against 1.1 to 1.3.

Simulated at 2f6fe85, one run each, all passing: `peak` 2.46 s, `dark-hubs` 8.9 s, `twenty-minutes-away` 7.8 s, `two-lost-disks` 6.4 min and `worn` 6.8 min.
`idle` takes 1.58 MB a day.

## The baseline against version 0.9

Real `peak-short` in full, in turns, on 32 cores of an AMD EPYC with one disk, which ran nothing else. Its host had other tenants. All six passed every gate, that for cleanup too.

| | `delay_p99` | `steady_p99` | `save_p99` | `bytes_per_edit` | Largest peer | Largest disk | `cleanup_lag` | Processor: user, system | Waited for the host's cores |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| d96c655 | 4.1 s | 4.1 s | 224 ms | 3.09 | 64 MiB | 59 MiB | 5.0 min | 2,043, 1,679 s | 40 s |
| d8b544b4 | 7.0 s | 6.7 s | 840 ms | 4.96 | 132 MiB | 79 MiB | 4.6 min | 3,433, 2,192 s | 150 s |
| d96c655 | 5.8 s | 5.8 s | 271 ms | 3.22 | 72 MiB | 59 MiB | 5.1 min | 2,199, 1,624 s | 275 s |
| d8b544b4 | 5.9 s | 5.7 s | 648 ms | 4.89 | 132 MiB | 79 MiB | 4.8 min | 3,278, 2,020 s | 147 s |
| d96c655 | 3.7 s | 3.7 s | 199 ms | 3.06 | 60 MiB | 59 MiB | 4.9 min | 1,989, 1,392 s | 15 s |
| d8b544b4 | 10.3 s | 10.4 s | 1,218 ms | 5.17 | 132 MiB | 80 MiB | 4.9 min | 3,321, 1,964 s | 415 s |

**The new code was worse in every pair**: 1.7 times the delay by the medians, 3.7 times the wait for a save, 1.6 times the bytes, twice the memory and 1.4 times the processor.
The median delay was 1.3 s in all six. `steady_p99` is as high as `delay_p99` in each, so the slowest hundredth does not come from outages. We take it to be the surge on a
shared machine, since the simulator, which has no processor time, gives d8b544b4 2.1 s and 3.99 bytes. These runs do not say which change cost what, nor whether the lab itself kept up.

## After packets could pass a typist's sync

The same command, on 32 cores of an AMD EPYC with one ext4 disk, in this order.

| | `delay_p99` | `save_p99` | `bytes_per_edit` | Largest peer | `cleanup_lag` | Peers' processor | Waited for the host's cores | Passed |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| d614c6e3 | 8.5 s | 1,144 ms | 4.97 | 111 MiB | 264 s | 3,525 s | 22 s | yes |
| 17c6fb25 | 2.3 s | 278 ms | 3.97 | 94 MiB | 299 s | 3,332 s | 25 s | yes |
| d614c6e3 | 7.6 s | 950 ms | 5.12 | 116 MiB | 263 s | 3,455 s | 63 s | yes |
| 17c6fb25 | 7.1 s | 1,431 ms | 4.65 | 114 MiB | 266 s | 4,147 s | 1,021 s | **no: markers were left** |
| d614c6e3 | 8.7 s | 919 ms | 4.97 | 103 MiB | 265 s | 3,401 s | 95 s | yes |
| 17c6fb25 | 2.3 s | 292 ms | 3.99 | 91 MiB | 287 s | 3,270 s | 14 s | yes |

The failed run lost far more time to the host than any other. But [cleanup has little slack](bugs/peak-short-ends-with-markers.md) in the sound ones too. The busiest peer took 0.2 cores under load, where it had taken 0.12, which is not traced.

## After hubs put open documents first

The same command, on 32 virtual cores with one disk, in this order. Processor time is the whole machine's, set-up included.

| | `delay_p99` | `save_p99` | `bytes_per_edit` | Largest, median peer | Rejected | Processor | Waited for the host's cores | Passed |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| 5d386a62 | 4.63 s | 2.6 s | 6.69 | 126, 78 MiB | 45 | 6,533 s | 322 s | yes |
| f96ce258 | 4.46 s | 2.2 s | 6.41 | 97, 69 MiB | 6 | 6,205 s | 27 s | yes |
| 5d386a62 | 3.99 s | 2.0 s | 6.08 | 111, 78 MiB | 14 | 5,934 s | 119 s | yes |
| f96ce258 | 4.26 s | 2.1 s | 6.23 | 98, 70 MiB | 5 | 6,040 s | 8 s | yes |
| 5d386a62 | 19.83 s | 3.3 s | 7.87 | 119, 77 MiB | 26 | 6,623 s | 2,321 s | **no: markers were left** |
| f96ce258 | 5.41 s | 2.2 s | 6.66 | 105, 70 MiB | 7 | 6,305 s | 747 s | yes |

Memory fell by a sixth. Delay and processor time show no change: here every child holds all folders, and every core is shared by 19 peers.
**Both are worse than 45b2b365,** which took 3.2 to 3.6 s and 5.0 to 5.4 bytes on another day. [Lasting marks](marks-that-last.md) and early seals came in between, and are the likely cause. The two were not run in turns.

## After the work on returns

In turns, on 32 idle cores with one disk. The second run of b07357ca waited 295 s for the host's cores, and the others under 20.

| | b07357ca | 8bf879bd | Must |
|---|--:|--:|--:|
| Gates | 3 of 3 | **2 of 3** | 3 of 3 |
| `delay_p99`, s | 4.5, 5.4, 4.0 | 2.9, 3.0, 2.7 | 2.6 |
| `save_p99`, s | 2.3, 2.6, 2.2 | 0.23, 0.16, 0.22 | 0.4 |
| Bytes an edit | 6.83, 7.05, 6.64 | 4.86, 4.79, 4.87 | 4.8 |
| Largest peer, MiB | 97, 110, 98 | 95, 94, 93 | |
| Processor, s | 6,293, 6,557, 6,145 | 5,837, 5,649, 5,710 | 0.75 times; it is 0.91 |

In the first run of 8bf879bd, the first five peers, which are [all that the checker named](bugs/peak-short-ends-with-markers.md), still had 189 markers at the end. The slowest hundredth is now receivers' returns and the hub's failure.

That was not of base.0 alone: the checker named only the first five peers.

## After the fixes of 0.13.0

In turns, on 32 idle cores. The second run of 29b24160 waited 558 s for the host's cores, and the others under 25. f6bc2699 lacks the later fixes, of access, stalls and reverted machines among others.

| | 29b24160 | f6bc2699 | Must |
|---|--:|--:|--:|
| Gates | 3 of 3 | 3 of 3 | 3 of 3 |
| `delay_p99`, s | 2.9, 3.7, 3.5 | **3.2, 3.4, 3.1** | 2.6 |
| `save_p99`, s | 0.32, 0.63, 0.30 | 0.32, 0.30, 0.29 | 0.4 |
| Bytes an edit | 5.00, 5.55, 5.10 | **5.66, 5.46, 5.40** | 4.8 |
| Largest peer, MiB | 103, 112, 105 | 107, 96, 96 | |
| Processor, s | 6,093, 6,434, 5,968 | 5,876, 6,117, 5,993 | |

Delay and processor time show no change. Against the two undisturbed runs, bytes rose by about 9%, which is not traced. More edits are sealed now.
