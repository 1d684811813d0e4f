# The baseline: d96c655

This is the first commit that was shown to do the main job from start to finish at full size: 600 real processes, on real
sockets and files, through peak-short's outages, kills, surge and power loss, with every document right on every peer and
no marker left. Later versions are measured against it. (b8043a5 was the first with real mode and the demo.)

    cargo build --release
    target/release/driftline-lab run scenarios/peak-short.toml --settle 6m --mode real --report real.json
    target/release/driftline-lab run scenarios/peak-short.toml --settle 6m --mode sim --report sim.json

| | Real | Simulated |
|---|--:|--:|
| Correctness gates | passed | passed |
| `delay_p99` | 77.5 s | 2.9 s |
| `delay_p50` | 2.2 s | 1.2 s |
| `steady_p99` | 77.8 s | 2.5 s |
| `all_p99` | 2.7 min | 4.8 s |
| `save_p99` | 617 ms | 3.7 ms |
| `bytes_per_edit` | 4.54 | 2.78 |
| `memory_multiple` | 0.46 | 0.57 |
| `peak_memory` | 88.9 MiB resident | 36.2 MiB of heap |
| `peak_disk` | 59.7 MiB | 47.7 MiB |
| `cleanup_lag` | 6.5 min | 4.6 min |
| `saved` | 328,175 | 328,402 |
| `rejected` | 18 | 0 |
| `reanchored`, `refused`, `destroyed` | 0 | 0 |

**The real run had a crowded machine.** It has 32 cores, 128 GiB and one virtual ext4 disk, and was running builds and
simulations too: no core was idle, and the 600 peers got about four between them, even in the surge. The lab itself kept
up: 99% of its wakes and packets were under 18 ms late. Set-up took 27 s, and reading every document 45 s.

So the real delays are an upper bound, and the simulator's a lower one, since there computing takes no time. The gap
showed one real fault, which `slow-disk-slow-link.md` describes.

On a machine that ran nothing else, three runs of the baseline had `delay_p99` of 4.15, 4.28 and 4.38 s, and passed with
the scenario's own `settle`. Compare later versions with [those](runs-of-the-peak.md).

## The run before it

One earlier run, on nearly the same code and with the scenario's own `settle` of two minutes, **failed**: some 850,000
markers were left on each peer at the end. It had `delay_p99` 69.5 s and `save_p99` 2.3 s. The fleet was still catching up
90 s after the load had stopped, and 600 peers need another minute and a half to tidy their documents on one disk.

## Since then, on the same shared machine

| peak-short, 600 real processes | d96c655 | With the true packet times | 0b66762 |
|---|--:|--:|--:|
| `settle` | 6 min | 4 min | 2 min, as written |
| Cores that the peers got in the surge | 4 | 7 to 10 | 9 |
| Correctness gates | passed | passed | passed |
| `delay_p99` | 77.5 s | 59.9 s | 5.1 s |
| `steady_p99` | 77.8 s | 60.0 s | 5.0 s |
| `all_p99` | 2.7 min | 97 s | 16.7 s |
| `save_p99` | 617 ms | 1,145 ms | 408 ms |
| `bytes_per_edit` | 4.54 | 4.92 | 3.76 |
| `peak_memory`, resident | 88.9 MiB | 109.7 MiB | 70.5 MiB |

Each is one run, and the machine was least crowded for the last, so these do not say how much of the gain is the code's.
`save_p99` misses its goal of 50 ms in all three. The median save in the last took 2.3 ms.
