# Runs of the simulator and the fuzzer

Every figure here is simulated, as [the simulator's page](../docs/simulator.md) describes.

## Scenarios

Each is `driftline-lab run scenarios/NAME.toml`, in full and as written, once. The code kept changing while they ran, so
each names its commit. The machine was shared, and often had several times more work than cores.

| Scenario | Commit | Took | Result |
|---|---|---|---|
| `silent-peer` | `3d2bc7a` | 22,400 s of processor on 5 cores | Passes. 4,475,099 edits; status names the silent peer; `peak_memory` 55 MiB; `memory_multiple` 2.04. Nine million markers go 33 s after the removal, under load. The disk space follows at the next flush. |
| `return-10k` | `a56e936` | 23 min on 7 cores | Passes. 11,100 re-anchored, none refused, none in good standing. All reported 10 s after contact; at `febac09` it was 6 s. |
| `churn` | `a56e936` | 10 min of one core | Passes. `cleanup_lag` 9.0 days. 47,540 re-anchored, none refused, none in good standing. |
| `smoke`, `vessel-returns` | `a56e936` | | Both pass, and are in `make test`. The vessel is home after 96 s, with 31,430 edits re-anchored. |
| `peak` | `634a91c` | 7 min on 20 cores | Passes. `delay_p99` 2.4 s; stability costs 26 bytes a second a link. |
| `idle` | `a56e936` | 30 s on 4 cores | Passes. 1.51 MB a day on an ordinary site's link. |
| `catch-up` | `8edd354`, with `063031f` to `5094691` | 2 hours on 4 cores, 18 GiB | Passes. 70,141,335 edits; `delay_p99` 47.5 s; `all_p99` 10.4 min; `peak_memory` 209 MiB; `peak_disk` 718 MiB; `memory_multiple` 3.40. |
| `season` | `3d2bc7a` | 99 min | Passes, within 184 MiB of memory and 122 MiB of disk: see [the runs at scale](runs-at-scale.md#a-season-in-the-simulator). |

**Stability does not grow with the documents.** With 600 peers at 20 edits/s for ten minutes, it cost 11.1 bytes a
second a link with 10 documents, and 10.9 with 2,000 (`a56e936`). The limit is 125.

## The fuzzer

On the peers of `3f6ffeb`: `fuzz --seeds 100000` took 2.4 minutes on 32 threads. **All 100,000 pass.**

Any change to the code gives each seed another history, so every run tries new ones. Several earlier runs found
something, and more seeds may well find more. Each fault of a peer is fixed, and has a scripted test.

| Commit | Seeds | Failed | Why |
|---|---|--:|---|
| `877df00` | from 0 | 1 | A member took a parent that had just been removed, and stalled. |
| `f9da3f4` | from 100,000 | 0 | |
| `a3ea7c8` | from 200,000 | 2 | A false `moved` report. A stale count of markers in a listing. |
| `4d11d70` | from 0 | 8 | A joiner rejected the retry of a saved edit (3). A lone voter left with the only copy of part of its cut (2), or, wiped, removed the only holder (1). The fuzzer's own client judged an edit by an outdated read (2). |
| `06a9153` | from 0 | 0 | |
| `b6d84d5` | from 0 | 0 | |
| `1b2f38c` | from 0 | 0 | Twice: the second time, it also looked for an edit that vanishes and returns. |
| `8f7a75d` | from 0 | 0 | It now also asks each `moved` for a reason, and demands delivery without a council. |
| `3f6ffeb` | 50,000 from 0 | 1 | The new check that a preview takes nothing back was wrong: a revoked author's dead change had gone with an old copy. It now allows just that, and a second reader narrowed it. |

These counts are from `8f7a75d`.

| Rare path | In seeds | Rare path | In seeds |
|---|--:|---|--:|
| Edits re-anchored | 61,626 | Base by snapshot | 70,046 |
| Carried for another | 25,267 | Base by net change | 35,743 |
| Stranded from birth | 33,361 | Preview | 16,690 |
| Stranded twice, or refreshed | 16,675 | Preview renewed | 8 |
| Given up with a dead neighbour | 3,144 | Unfit base | 558 |
| Claim denied | 11,890 | A voter loses its disk | 16,879 |
| Dead on arrival | 1,918 | The only voter loses its disk | 961 |
| A member's edits die | 1,295 | A lone voter's backup, copied back | 363 |
| Edits refused | 2,388 | The same, without a trace | 275 |
| Removal by policy | 4,487 | Council restored | 325 |

The command prints all the counts. `make test` runs the first 600 seeds.

## Since it draws damage, administration and thin links

The fuzzer now asks far more, and **200,000 seeds in a row have not passed**. These are all the long runs since `28d556f`. Each began at a fresh random seed.

| Commits | Seeds | Failed | |
|---|--:|--:|---|
| `28d556f`, `d1f9ad1` | 150,000 | 19 | Before any of these fixes. |
| `981bd5f`, `fa746d7`, `f443842` | 75,000 | 94 | 90 of them broke one new invariant: a peer whose held checkpoint had vanished kept its record of what to purge. |
| `0094db5` to `12c0a9f`, five commits | 225,000 | 7 | While the library was taken apart. |
| Two commits with the new links, before they were merged | 100,000 | 6 | |
| `fcb2790` to `425439b`, nine commits | 350,000 | 7 | |
| `7820241`, `7becfd6` | 150,000 | 5 | |
| `dc7f660` | 137,500 | 1 | The first 123,933 from 982828813 passed. |
| `1f41f03` | 100,000 | 4 | From 4043187307. |

So the rate fell from 13 in 100,000 to 3 or 4, and has stayed there. Nearly every failure is now of a new kind, which means that many kinds are left.
At that rate a run of 200,000 passes less than once in 400 tries. Some were faults of the checks, but among the last were a delete that was lost after damage, saved edits
that were handed back for no reason, and a removal that went round for ever. [Reports](the-long-tail-of-reports.md) and [waits](waits.md) have the causes.
A fuzzer that was biased towards one kind of fault found its siblings far sooner than more seeds did.

The fuzzer could also, very seldom, draw a fork that lies within [the council's limits](../docs/council.md#the-limits), and which it means to leave out: both
voters of a former council lose their disks at once, one to a backup from that time. It looked only at the councils that running peers knew of, and now looks at the backup's too.
