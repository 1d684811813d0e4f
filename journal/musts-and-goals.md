# What was asked of version 0.9, and what it reached

A figure is from one run unless several are given. The runs are from several commits of this version, which the linked pages name, with their commands.
"Not seen" means that no whole run ended. Delays are `delay_p99`.

| Subject | Figure | Must | Goal | Reached | |
|---|---|--:|--:|--:|---|
| [Real `peak-short`](runs-of-the-peak.md) | Delay, s | 2.4 | 2.0 | 2.3, 7.1, 2.3 | **Missed** in one run, on a busy host |
| | `save_p99`, ms | 100 | 20 | 278, 1,431, 292 | **Missed** |
| | Processor, against d614c6e3 | 0.7× | 0.4× | 0.95×, 1.20×, 0.96× | **Missed** |
| | Largest peer, MiB | 90 | 64 | 94, 114, 91 | **Missed** |
| | Runs that pass every gate | 3 | | 2 | **Missed** |
| [The store](what-a-commit-asks-of-the-disk.md), real | Median save, in bare syncs | 2.2 | 1.2 | 2.8 | **Missed** |
| | `slow-disks`: `save_p99`, ms | 60 | 50 | 58.5 | Met |
| | A hub's GB written a day, from 60 s | 40 | 9 | 19 | Met |
| | [Read at a start](costs-that-outgrew-the-job.md), MB | 60 | 5 | 16; 75 to 95 if all text is still in journals | Met if compacted |
| | A command's growth at ten times the size | 15× | | Up to 28× | **Missed** |
| [Age](runs-of-age.md), simulated | `week-away`: heap, MiB | 64 | 24 | 31.8 | Met |
| | The same: MB to the ship | 50 | 1 | 46 | Met |
| | `aged`: heap, MiB | 32 | 12 | 11.1, in one hour of five | Not seen |
| | `three-years`: more heap, MiB | 24 | 8 | 15.7 | Met |
| | The same: delay, bytes and processor | 1.3× | 1.1× | 1.0×, 1.26×, 1.24× | Met |
| | `catch-up-busiest`: heap, MiB | 96 | 48 | | Not seen |
| | `no-checkpoints`: heap, MiB | 128 | 64 | 48.2, in 9 hours of 72 | Not seen |
| | A real returning ship can read, against a young fleet | 1.3× | | 0.9× | Met |
| | [A real newcomer can](a-newcomer-and-the-past.md) | 1.3× | | 1.2× beside a shipmate; alone, about 3 min | **Missed** if alone |
| [Links](metered-links.md), simulated | `huts`, MB a day | 3 | 1.5 | 1.5 | Met |
| | `quiet` | 4 | 2 | 1.95 | Met |
| | `quiet` not metered | 16 | 10 | 11.8 | Met |
| | `mean` | 80 | 55 | 53 | Met |
| | `camps` | 8 | 5 | 7.7 | Met |
| | Delay in the metered ones, s | 10 | | 7.1 to 8.2 | Met |
| | `peak-short`: bytes an edit | 3.6 | 2.5 | 3.73 | **Missed** |
| [Bad days](../docs/performance.md#simulated), simulated | `sleepy`: delay, s | 10 | 3 | 8.1 | Met |
| | `half-returns` | 200 | 60 | 180, by [a design that was taken out](seals-in-a-long-return.md); it would miss | Not seen |
| | `no-checkpoints` | 552 | 10 | 76, in 9 hours of 72, so it would miss | Not seen |
| | `heal` | 131 | 15 | 48, in 6 hours of 54, so it would miss | Not seen |
| | `mesh` | 8 | 6 | 8.3 | **Missed** |
| | `unequal-links` | 30 | 6 | 7.3 | Met |
| | `many-ships` | 2.5, and passes | 1.8 | 1.7, and passes | Met |
| | `target` | 6 | 4 | 2.1; fails on memory, with 142 MiB | Met for the delay |
| | The simulator for it, GB | 32 | | 37 | **Missed** |
| | No other scenario slower by a tenth | | | `dark-hubs`: 5.3 to 5.4 | Not all were run |
| [Scale](../docs/scale.md), real | `target`: delay, s | 6 | 4 | 13.1 | **Missed** |
| | The same: largest peer, MiB | 128 | | 207 | **Missed** |
| | [A hub's processor for an edit](one-coder-for-a-hub.md) | 0.5× | 0.2× | 0.28× to 0.58×, on a busy machine | Not seen in turns |
| | Edits a second in `headroom` | 2× | 4× | 1× | **Missed** |
| | Three days of 600 peers at 250 edits a second | Passes | | | Not seen |
| [Conflicts](neighbouring-changes.md) | Garbled merges that show one | 90% | 99% | 95% to 100% held out | Met |
| | Good merges that show one | 6% | | 1% to 2% held out; up to 11% while an author is away | Met in contact |
| | Git's clean merges that equal ours | 90% | | 68% to 77% held out; 97% without release branches | **Missed** where both sides made one change |
| | Invented words with no conflict | None | | 0 of 9,702 in the fuzzer; 7 of 118,213 in a model | **Missed** |
| | What seals add to `peak-short`'s changes | | 3% | 13% | |
| [The fuzzer](runs-of-the-simulator.md) | Fresh seeds that all pass | 200,000 | | All of 8,400 on the last build | Not seen |
| | Voyages | 5,000 | | All of 300 on the last build | Not seen |
| | Open bugs that lose text or answer wrongly | None | | 3, of which two seem to be a rig's | **Missed** |
| [The core](quick-answers.md) | `make test` with a warm build, minutes | 8 | | 5.3 | Met |
| | `make check`, minutes | 3 | | 1.8 | Met |
| | A clean clone's share, and two cores | 0.7×, passes | | | Not seen |
| | Steps of a shrunk planted bug | 20 | | 12 | Met |
| | [One judge, and `rigs/` smaller](one-judge.md) | | | One judge; 1,673 lines more | **Missed** in size |
| [History](where-a-peers-time-goes.md#history) | Its share of the processor | 5% | | 4.5% by a profile; 4% to 16% in noisy runs with and without | Not settled |
| [Installing](other-systems.md) | A download, MB | 10 | | 7.0; for Windows 9.8 | Met |
| | Words in the README | 900 | | Under 800 | Met |
