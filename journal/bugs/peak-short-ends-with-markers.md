# Real `peak-short` ends with markers

- Class: promise
- State: partly mended
- Found by: `make figures WITH="--only real/peak-short"` at baa77075, once, with 600 peers on 32 cores and one disk
- Cases: none
- Test: `markers_go_while_only_hidden_documents_change` in `rigs/lab/tests/simulated/names.rs`

**How it shows.** The run fails: two minutes after the load, with all in contact, `base.0.3` still has 504,522 markers, and others have some too. `cleanup_lag` was 324 s.
Only the first three failures were kept, and all were of this kind. [The record](../../scenarios/figures.json) has the other figures.

**Cause.** The simulated run passes, but shows the same lag: 5.3 minutes, against 4.4 at d614c6e3. Seals and answers go on being written for some twenty seconds after the last key, and that cost twice.

1. Most markers wait for a quiet fleet, which meant that all that a peer held was stable, its hidden documents too.
2. Once nothing is left to cut, the checkpoint that makes the last one stable follows in two seconds. One late answer made that thirty, and a member's row does not count until a cut has its answers.

**Fix.** Hidden documents no longer count against a quiet fleet. By itself that gave 5.2 minutes, so it was not the main cause. And if only seals have changed since the last checkpoint, the next follows in two seconds.
With both, one simulated run gave 4.6 minutes. That build had other changes too.

**Seen.** At d8b544b4 three real runs of three passed, on an idle machine of 32 cores, with a `cleanup_lag` of 4.6, 4.8 and 4.9 minutes.
**At 988ee398 [one run of three failed](../where-a-peers-time-goes.md#the-whole-scenario).** Its cleanup began in time, and peers were still compacting at the end. For most of a minute between, over half of the cores were idle.
So we think that they waited for the disk, on which 600 peers each write all their bases again. We did not trace it.

**It is new since d614c6e3.** Three runs each, in turns, on another machine of 32 cores that did nothing else: `driftline-lab run scenarios/peak-short.toml --mode real`.
The newer build had the seals of 82022313, and so not the last two cuts of their processor time.

| | `delay_p99`, s | `save_p99`, ms | Bytes an edit | Largest peer, MiB | `cleanup_lag`, min | Processor, s | Passed |
|---|--:|--:|--:|--:|--:|--:|--:|
| d614c6e3 | 15.4, 10.0, 18.1 | 1,119, 1,075, 1,019 | 5.15, 5.12, 5.10 | 129, 109, 134 | 4.5, 4.5, 4.4 | 4,915, 4,512, 4,540 | 3 of 3 |
| One wait for a save, `run` and seals | 4.4, 5.0, 4.7 | 501, 476, 567 | 4.57, 4.63, 4.68 | 106, 110, 112 | 5.5, 5.4, 5.3 | 4,887, 4,958, 4,980 | **0 of 3** |

**One cause since cfa235d0.** [History shelved every document's text during the cleanup](../history-during-cleanup.md), on the same disk. It now waits. The small form never ended with markers, so it cannot show that this is enough.

**It was not enough.** [Cleanup wrote 95 MB on each peer](../the-peak-and-the-disk.md), and read every base again. With both mended, three real runs of three passed, each of another build. A slower disk would still miss the bound.

**One run on a busy host ended with 198 markers**, which we take for those of late answers. Reviews now [rest less once editing has stopped](../the-peak-and-the-disk.md#a-second-round), and the one run since has passed.

**At 8bf879bd one run of three ended with 189 markers,** seemingly only at the site that loses power. But the checker named only the first five peers that were not at rest, and those are that site's. It now says how many more there are.
So nothing points to that site, or to the waking of compaction, which we read again. It is likely the same as the run with 198: a few seals that were replaced too late to be stable. That was not run again, and the scenario still has little slack.
