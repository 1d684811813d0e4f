# Runs of the simulator and the fuzzer

Every figure here is simulated, as [the simulator's page](../rigs/lab/README.md) describes.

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

The fuzzer now asks far more, and **200,000 seeds in a row pass only now and then**. These are all the long runs since `28d556f`. Each began at a fresh random seed.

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
| `d15adc8` | 212,500 | 13 | This and the next two were many short stretches, and took in the two streams and the fitted tree. |
| `1021a3f` | 283,500 | 16 | |
| `ddf650c` | 303,000 | 2 | |
| `46d53aa` to `80bd57c`, five commits | 90,000 | 1 | A document that had vanished with its name was never fetched again. |
| `cdeb6e8` | 200,000 | 2 | From 3571156105. Both faults are mended. |
| The same | 40,000 | 1 | From 1550301967. |
| A first form of `5822b79` | 200,000 | 0 | From 4080235042. Its own new test failed, so the code changed again. |
| `5822b79` | 200,000 | 2 | From 3125471585. Both faults are mended. |
| `614c80e` | 200,000 | 1 | From 1521781604. The first 160,036 passed. |

Three seeds fail at `614c80e`. In 1521941640 an edit waits ten minutes for delivery, and status does not say why; its cause has not been found.
In 1550335511 [only a damaged lone voter held the cut](the-long-tail-of-damage.md#damage-that-waited-for-a-lone-voter).
3571168332 takes another course since its fault was mended. After 2,000 starts each cut needs over a minute on its links of 2 kbit/s, so cleanup does not end in time, and
status names peers as behind whose acknowledgements are on their way. Retiring old streams would be the cure.

So the rate fell from 13 in 100,000 to about 1. Nearly every failure is of a new kind, which means that more kinds are left, and that a run of 200,000
which passes is partly luck. Some were faults of the checks, but among the last were a delete that was lost after damage, saved edits
that were handed back for no reason, and a removal that went round for ever. [Reports](the-long-tail-of-reports.md) and [waits](waits.md) have the causes.
A fuzzer that was biased towards one kind of fault found its siblings far sooner than more seeds did.

The fuzzer could also, very seldom, draw a fork that lies within [the council's limits](../docs/council.md#the-limits), and which it means to leave out: both
voters of a former council lose their disks at once, one to a backup from that time. It looked only at the councils that running peers knew of, and now looks at the backup's too.

## After the fixes since 0d7b917

`driftline-lab fuzz --seeds 100000 --first 400337684` at bbf6b4a, in ten parts, **fails 23 seeds**. At 0d7b917 it was about one, with a fuzzer that drew fewer faults and excused more.
No failure was a panic. Seeds in brackets are placed by their message alone.

| Seeds | What failed |
|---|---|
| 400370751 | [A loss to damage is not reported](bugs/damage-in-a-return-names-no-loss.md). |
| 400359163, 400375308 | [A false `exact` on an old disk](bugs/old-disk-calls-a-moved-edit-exact.md). |
| 400362902, (400391932) | [A returned peer is not heard](bugs/returned-peer-unheard-through-a-shipmate.md). |
| 400366556, 400381797, 400399565, 400425187 | [Advice that does not end a wait](bugs/waits-for-a-retired-peer-in-reach.md). |
| 400351317, 400359020, (400382017) | [Two copies take a link from each other](bugs/copies-take-a-link-from-each-other.md). |
| (400359747, 400426722, 400429657, 400436771) | [The checker refutes an `unchecked`](bugs/checker-refutes-a-true-unchecked.md). |
| (400417920) | [The fuzzer refutes a `moved`](bugs/fuzzer-trusts-an-absent-exact.md). |
| 400346631, (400433830) | [The fuzzer forks its own fleet](bugs/fuzzer-restores-an-absent-copy.md). |
| 400411422 | Not traced, and with no test: a retry is not answered as its first try was. |
| 400421828 | The same: text left a peer, and came back without being issued again. |
| 400409692 | [A remnant stops at a damaged peer](bugs/remnant-stops-at-a-damaged-peer.md). With that mended, [a delete is lost with its rival](bugs/delete-is-lost-with-its-rival.md). |
| 400413889 | [The fuzzer follows half of the advice](bugs/fuzzer-follows-half-the-advice.md). |

## At 4dcb0fb

200,000 seeds from 2879917311, of which the first 20,000 ran at 373dedf. **Thirteen fail**, five of them in the first half, and none is a panic.
Each fails at 88f13e35 too.

| Seed | What failed |
|---|---|
| 2879969920 | [A retry is put off while its peer joins again](bugs/retry-put-off-while-joining-again.md). |
| 2879993128 | [A retry is put off after a give-up](bugs/retry-put-off-after-a-give-up.md). |
| 2879985950 | The fleet stays in two parts. By the trace, a newcomer has retired the only voter that the old members know: [they have no proof of its admission](bugs/no-proof-of-admission.md). |
| 2879991903 | [The checker misses a delete](bugs/nameless-edit-not-handed-back.md). |
| 2880009070 | [An `unchecked` that should be `moved`](bugs/removed-peer-forgot-the-cut-that-it-held.md). |
| 2880029891 | A retired peer answers a retry `revoked`. By the trace, it read of a give-up after losing its place in the ledger, [as in 2879993128](bugs/retry-put-off-after-a-give-up.md). |
| 2880033948, 2880093626, 2880111972 | The fleet does not come to rest. As in 2879985950, a newcomer has retired or revoked the only voter that the others know. |
| 2880044284 | [A needless `moved`](bugs/moved-after-the-move.md). |
| 2880060687 | [The checker wants a report of text that a disk never had](bugs/checker-took-a-later-backup-for-a-reading.md). |
| 2880083731 | [A false `exact` after damage](bugs/exact-after-damage-of-an-edit-from-an-earlier-absence.md). |
| 2880106896 | [A backup brings back an unanswered edit](bugs/backup-brings-back-an-unanswered-edit.md), which stands twice and is reported. |

`rigs/cases/run`, with a build of 4dcb0fb: 202 cases hold, 12 are broken as expected, and 2 could not be run.
`strangers_that_have_left_stop_the_edits` spoke an older wire, and holds now that it is ported. The set-up of `last_edit_never_shows` timed out on a machine with four times its load,
waiting for an edit to reach the ship. Why is not known. Run again by itself, it held.

## At 70f61a0e

From 689340601: 20,000 seeds, of which three fail; 2,000 voyages, of which two fail; and 2,000 with backups, which pass. The run of 200,000 was not made at this commit.

| Seed | What failed |
|---|---|
| 689342123 | [A listed document cannot be read](bugs/listed-document-cannot-be-read.md). |
| 689343365 | [A report for no client](bugs/report-for-no-client.md). |
| 689358956 | [An `unchecked`, though cleanup had waited for that peer](bugs/needless-unchecked.md). It passes at c78e7bf7, which undoes 73b31799 and so may only have given it another history. |
| Voyage 689341489 | [`APART`](bugs/passages-differ-in-order-between-neighbours.md). |
| Voyage 689342502 | [A needless `moved`](bugs/needless-moved-in-a-voyage.md). |

`rigs/cases/run`, with the same product: 258 cases hold, 13 are broken as expected, and 2 could not be run, as their set-up timed out:
`exact_on_a_revoked_laptop` ("ship answers") and `refused_revocation_takes_effect` ("it is short of room"). The machine was loaded, and the cause is not known. Run again by themselves at c78e7bf7, both held.

## At c78e7bf7

Of 10,000 seeds from 483940813, three fail: 483949052 ([a doubled retry](bugs/backup-brings-back-an-unanswered-edit.md)), 483942536 ([`moved`, though never issued again](bugs/moved-without-being-issued-again.md))
and 483950723 ([a needless `moved`](bugs/move-spread-through-an-edit-of-several-patches.md)). The first and the last fail at 88f13e35 too. Six in 30,000 is three times the rate at 4dcb0fb, so some of the others may be new.

## At 67d3942e

Three of 20,000 seeds from 3559096356 fail, and two of 4,000 voyages from 944317595. All five fail at 14b8a757 too.

| Seed | What failed |
|---|---|
| 3559097170, voyage 944319077 | [A false `exact`](bugs/first-anchor-is-forgotten.md). |
| 3559104455 | [A given-up text came back](bugs/old-text-is-fetched-after-a-give-up.md). |
| 3559096559 | [An old copy shows a lost edit](bugs/old-copy-shows-a-lost-edit.md). |
| Voyage 944319245 | [`LATE`](bugs/outdated-claim-waits-its-turn.md). |

At 2a0e6ad2, all 25 cases of `make test-networks` hold, and all 3,000 trials of `make damage` pass.

## At d922c34d

The product has changed once since, to refuse the retry of a delete after a write-off. The run of 200,000 was not made.

From 3861087315: 3,000 voyages and 2,000 seeds with backups pass, and two of 20,000 plain seeds fail.
They are 3861097469 ([a needless `moved`](bugs/needless-moved-in-a-storm.md)) and 3861106117 ([a backup brings back an unanswered edit](bugs/backup-brings-back-an-unanswered-edit.md)).

All 3,000 trials of `make damage` pass, with the folders in memory.
`rigs/cases/run`: 292 cases hold, 13 are broken as expected, and one is broken. In `two_full_halves_shut_newcomers_out`, a newcomer did not have a document of 1 GiB after 150 s, on a machine with four times its load.
To tell that from a new bug, it was run once more on a quiet machine, beside 14b8a757. Both held, in the same time.

## The six cures, names and conflicts together

The aim was 50,000 fresh seeds and 5,000 voyages. **9,200 and 1,100 were run, and none on the final code.** Seals had made a seed take about a second with assertions on, 40% of it in them, and the machine was overloaded.
A release build with assertions was no faster, on four seeds. Batches that were cut short showed no verdict, and are not counted.

| Commit | Kind | Seeds | Failed |
|---|---|--:|--:|
| 753dc47e | plain | 4,500 | 12 |
| 753dc47e | voyages | 1,000 | 0 |
| 753dc47e | backups | 2,250 | 0 |
| 753dc47e | corrections | 2,250 | 0 |
| aac3905e, with the checker of c20f08f1 | plain | 850 | 1 |
| 82022313, with that and a draft of dc6c327c | plain | 3,850 | 0 |
| The same | voyages | 100 | 0 |

| Seed | What failed |
|---|---|
| 2850702583, 879276170, 879276223, 879276485, 879276650, 879276783, and untraced 2660954308, 2660954692, 4198561039 | [A seal was removed in a fleet at rest](bugs/seal-was-removed-in-a-fleet-at-rest.md). |
| 2850702275, and untraced 4198560865 | [The checker forbade a true `unchecked`](bugs/checker-forbade-a-true-unchecked.md). |
| 2660954327, 2785275386 | [An empty edit was `unchecked`](bugs/empty-edit-was-unchecked.md). |
| 3607590984, from another run | [A lost edit that returns is `unchecked`](bugs/lost-edit-that-returns-is-unchecked.md). Open. |
| Voyage 49, in the tests at 82022313 | [Seals held up an old copy](bugs/seals-held-up-an-old-copy.md). |

The first seed of each batch:

- 753dc47e, 1,000 plain: 879275802, 2660954226, 2850701976, 4198560730. 250 plain: 111746739, 3856430792. 500 voyages: 1927647804, 3837954561.
- 753dc47e, 250 backups: 91970195, 384034218, 1062496586, 1533723497, 3264139480, 3429160941, 3530435490, 3746406744, 3808416307.
- 753dc47e, 250 corrections: 127057587, 282690648, 362117668, 1349479958, 1378718661, 1790352706, 2071038837, 3083343672, 3788515795.
- aac3905e, 50 plain: 170009061, 616598584, 740491927, 916194772, 1485321370, 1541361803, 1979158814, 2000203066, 2117316902, 2535512121, 2785275356, 2896160676, 2940648600, 3453948350, 3571476473, 3689526150, 3822091637.
- 82022313, 50 voyages: 3842297014, 3959035922. 50 plain: 8142314, 36645744, 47963167, 61574170, 115049074, 232818395, 365232210, 385393750, 393990994, 515036014, 564762381, 596809030, 694220769, 747722130, 794437203, 810820587, 840092095, 869299833, 898425532, 992491392, 1058866012, 1071094662, 1094699208, 1113433529, 1219183894, 1272676366, 1290796477, 1491765967, 1494312964, 1564536696, 1576224156, 1654287274, 1682199302, 1769263138, 1830286002, 1923688986, 1994449431, 2009071347, 2073935349, 2189703520, 2204688696, 2280682185, 2334925748, 2357238573, 2373428773, 2374726109, 2409578999, 2502931860, 2591673176, 2616915686, 2653000180, 2660349283, 2678464529, 2756092931, 2906056178, 2975242276, 2980006323, 3006536789, 3217306510, 3226256236, 3305004110, 3385538119, 3394773389, 3433845061, 3449859150, 3500065326, 3682540459, 3718259561, 3787007598, 3859505009, 3985928770, 4047596718, 4144540450, 4155004404, 4216341989, 4222982813, 4291011978.

## Folders, with stricter checks

The aim was 50,000 fresh seeds and 5,000 voyages that pass. **It was missed, and no fresh seed was run on the final code.** Each batch had 40 seeds, from a random `--first`.
8f79a8c2 and f26ca71a are drafts of a6b8b414 on top of d8b544b4, and lack the other fixes that came between those two.

| Commit | Kind | Seeds | Failed | Core-seconds a seed, on a busy machine |
|---|---|--:|--:|--:|
| d8b544b4 | plain | 1,360 | 3 | 2.1 |
| d8b544b4 | folders | 1,480 | 19 | 1.1 |
| d8b544b4 | voyages | 480 | 0 | 2.5 |
| 8f79a8c2 | plain | 1,840 | 2 | 1.2 |
| 8f79a8c2 | folders | 3,480 | 24 | 0.7 |
| 8f79a8c2 | voyages | 920 | 0 | 1.6 |
| f26ca71a | plain | 6,120 | 4 | 1.1 |
| f26ca71a | folders | 10,120 | 56 | 0.7 |
| f26ca71a | voyages | 2,840 | 5 | 1.5 |

Seeds 1000 to 1039 took 21 core-seconds at d614c6e3, and 137 at d8b544b4 under the profiler. Seals had 47% of that, two thirds of it in unpacking a leaf twice for every run that was looked up. The checks after each poll had 17%.
The drafts kept the unpacked leaves during one look at a text, which took about 40% off a seed. That was dropped for another change to the same lookups.

At f26ca71a:

| Seeds | What failed |
|---|---|
| Plain 423562432 and 23535975, and 2307880230 with folders | The new check of a power cut at the answer, on a disk whose log had just been damaged. It now leaves those to the judge of damage. |
| Plain 358038799 and 2940968756 | The answer to a retry, and a history that ends with another text. Both passed just before a6b8b414, where their histories may differ. |
| Voyages 3714457029, 885065003 and 3679535451 | A report is still provisional at rest. Not traced. The first passed just before a6b8b414. |
| Voyages 3725480444 and 782801175 | `APART` and `ORDER`. Not traced. The second passed just before a6b8b414. |
| With folders | [A write-off](bugs/write-off-takes-what-a-partial-peer-holds.md), [advice](bugs/advice-to-reach-a-partial-peer.md) and [the untraced](bugs/untraced-failures-with-folders.md). Ten had empty seals and two a `reach` that the judge missed. Fixes for both came in between, and those seeds were not run again. |

## The last runs of version 0.9

All are from fresh random seeds, on a release build. The 200,000 seeds that were asked for would have taken some 110 core-hours, and were not run.

| Kind | Commit | First | Seeds | Failed |
|---|---|--:|--:|---|
| Plain | 9e573b87 | 2579584924 | 5,000 | [6](bugs/untraced-failures-of-plain-storms.md) |
| `--voyages` | 9e573b87 | 2801040163 | 500 | 0 |
| `--corrections` | 48a44216 | 2541273669 | 3,000 | [3](bugs/a-few-invented-words-stay-unmarked.md) |
| `--folders` | Just before 883a716d | | 1,200 | 2: 266346250 and 266346580, not traced |

`many-ships.toml` passed whole at 9e573b87, in 7 minutes on six threads: `delay_p99` 1.7 s, 72.5 MiB, and a `memory_multiple` of 3.93, where 4 is the most.

`make figures` had time only for `vessel-returns`, at f3032c91. Its delay is as at d614c6e3, but it takes 1.7 times the memory, and nine times the processor, on a busy machine. That is not traced.

## While those were mended

Each batch began at a fresh random seed. The simulator was built with thin LTO, for its own processor, and with a profile of 48 seeds and two scenarios (`-C profile-use`). Thirty seeds then took 33 core-seconds, where they had taken 52.

| Commit | Plain: seeds, failed | `--folders` | `--voyages` |
|---|--:|--:|--:|
| b400a554 | 9,000, 1 | 2,400, 8 | 900, 2 |
| 2720a61e | 4,200, 1 | 900, 3 | 450, 1 |
| 932b5024 | 2,400, 0 | 600, 4 | 300, 0 |
| bb2305cb and 48c46059 | 600, 0 | 300, 1 | |
| 3bc69b57, the last | 7,800, 0 | 600, 0 | 300, 0 |

These are not traced:

- `--folders` 3415332168, at 48c46059: cleanup still waits for a lost cut after its advice was followed. It may be [an open bug](bugs/write-off-waits-for-an-empty-partial-peer.md).
- `--folders` 2012226150 and 3674949474, at 932b5024: the fleet did not come to rest, and a report that the judge denies.
- On drafts that no commit has: `--folders` 2 did not come to rest, 899387328 gave no true reason for a wait, and `--corrections` 698603730 left a word unmarked. `--folders` 170784226 wrote off what a peer held; two shrunk histories of that kind pass now.

**Run a scenario on one thread if the machine is busy.** The whole of `quiet` then took two minutes, and `mean` seven. We had thought both too long to run.

## Fresh seeds after the signed ledger

The machine had up to eight times more work than cores, so these fall far short of the 20,000 plain seeds, 5,000 with folders and 10,000 with deletions that were meant.

| Commit | Plain | `--folders` | `--deletions` | Other kinds |
|---|---|---|---|---|
| 93a375ff | 1,500, of which 3 failed by [the checker's fault](changed-checks/reverts-refusals-and-successors.md) | 500, of which [1 failed](bugs/write-off-waited-for-a-document-that-nobody-had.md) | 1,000 | 500 of each |
| Between that and d84844c2 | 1,000 | 450 | 2,150 | 150 with readers, 150 with bad disks |
| 10387992 | 300, of which [2 failed](untraced-seeds.md) | 150, of which 1 failed | 300 | |

Another 1,000 plain seeds gave no verdict, since two of them did not end.
