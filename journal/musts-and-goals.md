# What was asked of version 0.9, and what it reached

A figure is from one run unless several are given. The runs are from several commits of this version, which the linked pages name, with their commands.
"Not seen" means that no whole run ended. Delays are `delay_p99`.

| Subject | Figure | Must | Goal | Reached | |
|---|---|--:|--:|--:|---|
| [Real `peak-short`](runs-of-the-peak.md) | Delay, s | 2.4 | 2.0 | 3.1, 3.2, 3.6 | **Missed** |
| | `save_p99`, ms | 100 | 20 | 353, 346, 375 | **Missed** |
| | Processor, against d614c6e3 | 0.7× | 0.4× | 1.00×, 1.02×, 1.13× | **Missed** |
| | Largest peer, MiB | 90 | 64 | 97, 99, 97 | **Missed** |
| | Runs that pass every gate | 3 | | 2 | **Missed** |
| [The store](syncing-only-for-promises.md), real | Median save, in bare syncs | 2.2 | 1.2 | 3.7, 3.5, 4.0 | **Missed** |
| | `slow-disks`: `save_p99`, ms | 60 | 50 | 58.5 | Met |
| | A hub's GB written a day, from 60 s | 40 | 9 | 19 | Met |
| | [Read at a start](costs-that-outgrew-the-job.md), MB | 60 | 5 | 16; 82 after a kill | Met after a clean stop |
| | A command's growth at ten times the size | 15× | | Up to 21× | **Missed** |
| [Age](runs-of-age.md), simulated | `week-away`: heap, MiB | 64 | 24 | 31.8 | Met |
| | The same: MB to the ship | 50 | 1 | 46 | Met |
| | `aged`: heap, MiB | 32 | 12 | 11.1, in one hour of five | Not seen |
| | `three-years`: more heap, MiB | 24 | 8 | 15.7 | Met |
| | The same: delay, bytes and processor | 1.3× | 1.1× | 1.0×, 1.26×, 1.24× | Met |
| | `catch-up-busiest`: heap, MiB | 96 | 48 | | Not seen |
| | `no-checkpoints`: heap, MiB | 128 | 64 | 48.2, in 9 hours of 72 | Not seen |
| | A real returning ship can read, against a young fleet | 1.3× | | 0.9× | Met |
| | A real newcomer can | 1.3× | | 4.0 min for 4.8 s | **Missed** |
| [Links](metered-links.md), simulated | `huts`, MB a day | 3 | 1.5 | 1.5 | Met |
| | `quiet`, its first 10 minutes | 4 | 2 | 2.0 | Met so far |
| | `quiet` not metered, its first 20 minutes | 16 | 10 | 12.8 | Met so far |
| | `mean`, its first 2 minutes | 80 | 55 | 57 | Met so far |
| | `camps` | 8 | 5 | 7.7 | Met |
| | Delay in the metered ones, s | 10 | | 7.1 to 8.2 | Met |
| | `peak-short`: bytes an edit | 3.6 | 2.5 | 3.68 | **Missed** |
| [Bad days](../docs/performance.md#simulated), simulated | `sleepy`: delay, s | 10 | 3 | 8.1 | Met |
| | `half-returns` | 200 | 60 | By its bytes, it would miss | Not seen |
| | `no-checkpoints` | 552 | 10 | 76, in 9 hours of 72, so it would miss | Not seen |
| | `heal` | 131 | 15 | | Not seen |
| | `mesh` | 8 | 6 | 9.0 | **Missed** |
| | `unequal-links` | 30 | 6 | 7.3 | Met |
| | `many-ships` | 2.5, and passes | 1.8 | 1.7, and passes | Met |
| | `target`, in a simulator of 32 GB | 6 | 4 | | Not seen |
| | No other scenario slower by a tenth | | | `dark-hubs`: 5.3 to 11.9 | **Missed** |
| [Scale](../docs/scale.md), real | `target`: delay, s | 6 | 4 | 14.3 | **Missed** |
| | The same: largest peer, MiB | 128 | | 198 | **Missed** |
| | A hub's processor for an edit | 0.5× | 0.2× | 1.14× | **Missed** |
| | Edits a second in `headroom` | 2× | 4× | 1× | **Missed** |
| | Three days of 600 peers at 250 edits a second | Passes | | | Not seen |
| [Conflicts](seals.md) | Garbled merges that show one | 90% | 99% | 433 of 456; 41 of 49 held out | **Missed** on those held out |
| | Good merges that show one | 6% | | 5.0% held out; 13% of two imports apart | **Missed** for those imports |
| | Git's clean merges that equal ours | 90% | | 99.6% held out | Met, but for backports |
| | Invented words with no conflict | None | | 3 of 1,438 | **Missed** |
| | What seals add to `peak-short`'s changes | | 3% | 11% | |
| [The fuzzer](runs-of-the-simulator.md) | Fresh seeds that all pass | 200,000 | | 6 of 5,000 fail | **Missed** |
| | Voyages | 5,000 | | All of 500 pass | Not seen |
| | Open bugs that lose text or answer wrongly | None | | 4 | **Missed** |
| [The core](quick-answers.md) | `make test` with a warm build, minutes | 8 | | About 10 | **Missed** |
| | `make check`, a clean clone's share, and two cores | 3 min, 0.7×, passes | | | Not seen |
| | Steps of a shrunk planted bug | 20 | | 4 | Met |
| | `rigs/` is smaller | | | The judges were not merged | **Missed** |
| [Installing](other-systems.md) | A download, MB | 10 | | 7.0; for Windows 9.8 | Met |
| | Words in the README | 900 | | Under 800 | Met |
