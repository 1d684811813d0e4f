# One judge from outside, and one way to drive a peer

**Problem.** The random runs had a judge in Rust, of 1,829 lines and 541 of tests. The stories had one in Python, of 935 long lines. Each change of meaning had to be made in both, and they had drifted:
the stories never asked whether the reason for a `moved` was true, and the runs never combined two cuts. Both had [the same mistake](bugs/provisional-report-gives-another-reason.md), written twice.
Python had five classes that started a peer, ten launches by hand and five WebSocket clients. Rust had three launchers.

| Option | |
|---|---|
| Keep the Rust judge | Argued only. It is faster, and `make test` would keep its judge. But the stories' rules read whole answers of a dozen kinds, and would have taken an estimated 1,200 lines for 935. |
| Hold both rigs to the strictest rule of either | The stories fail on exceptions that the manual admits, so `make test` would fail by chance. |
| Move the random runs to Python too | Argued only. They would lose their power cuts and links, and their workload would change. |
| **One judge in Python, and one format. A rule says what it demands only of a strict record.** | Chosen. 2,100 lines, and 400 of tests. |

The stories' record was kept, since it has the answers as they came. The runs' rules were kept wherever both had one, with the stories' model of who could have heard what.
[Each difference is listed](changed-checks/one-judge.md). `STRICT_RULES` still judge only the stories, mostly because the runs do not write down whole statuses.

**What it costs.** A run of 7,000 edits takes about 9 s of processor time to judge, on a busy machine. It took 16 until a change was compared only where it had touched the text. `driftline-promises` now needs Python, and is built after the daemon.

## That it is as strict

| Trial | Result |
|---|---|
| 54 records of stories, judged by old and new | The same promises are broken in each, but for the false alarm above. |
| 22 records of runs, six of them failed, and 8 short ones that were turned into the old format | The same verdicts. |
| The 34 unit tests of the Rust judge, and the stories' 22 faults in a record | All caught. |
| The eight planted bugs, on real peers | All caught, and the three runs with none awake passed. |
| Ten random faults in each of 81 records | One hole, below. Otherwise the new one failed every record that the old one did, in seven of them under fewer names. |
| One fault in every event that can have it, such as every report `exact`, in 9 records | The old judges caught 15,439 instances, and the new one missed none of those. |

**What failed.**

- The stories' first records did not say that they were strict, and passed. The self-test missed eight faults, and showed it. A record must now say which it is.
- The runs' rule for `moved` failed a true report in `worse_damage`: damage had taken the neighbour, and nobody had deleted it.
- An excuse for edits of mere filler let any delete be called `moved`. The records, the planted bugs and all 34 tests passed. Random faults found it, and so did the reader.
- `gone-called-exact` had not made a false `exact` for some time. The product turned it into `unchecked`, and one name covered both. Tags show such a thing.

## Driving a peer

| Language | The one way | Left as it was |
|---|---|---|
| Python | `rigs/laptop.py`, under the cases, the stories, `upgrade`, `systems` and both trials of merges | The Python client's tests, which ship with it |
| Rust | `local::Process`, now also under `promises` and `networks`, which share one client of the API | That client is not the product's, on purpose |
| JavaScript | `rigs/cases/browser.mjs` | The page's tests have their own, which needs Vitest |

## The size of `rigs`

**The aim was to be smaller than at d614c6e3, new features' checks aside. It is missed, by 1,673 lines,** counted just after 8681fa76.
The checks from outside and the cases are smaller. The lab is not: it has gained the shrinker, and a test and often a new kind of fault for each mended bug.
What `duplicates` still finds there is a few lines of set-up or of ending in two tests, and one function was dead.

| Rig | d614c6e3 | Before the merge | Now | New features' checks | Now without those, less d614c6e3 |
|---|--:|--:|--:|--:|--:|
| `promises`, `stories`, `judge` | 9,688 | 11,337 | 10,436 | 1,301 | -553 |
| `model` | 741 | 1,033 | 1,033 | 292 | +0 |
| `lab/tests` | 12,249 | 14,910 | 15,194 | 1,942 | +1,003 |
| `cases` | 9,085 | 9,181 | 8,931 | 75 | -229 |
| The rest of `lab` | 17,180 | 19,782 | 20,432 | 2,147 | +1,105 |
| All others | 3,805 | 5,177 | 5,189 | 1,037 | +347 |
| **All** | 52,748 | 61,420 | 61,215 | 6,794 | +1,673 |

**Method.** Lines are those of `git diff --numstat`, without the kept folders in `upgrade/kept`. A line is a new feature's check if it came with one of the commits below, each of which builds that feature or adds its checks.
Each commit counts by what it added less what it removed, and no file counts for more than it has now. A commit that mends several faults does not count, even if some were a new feature's.
Nor do the shrinker (341 lines) or `figures.py` (106).

| Feature | Commits | Lines |
|---|---|--:|
| Upgrades | 807eb517, 318edb9f, e9791007, d03eb874, 7d40de44 | 626 |
| Notices | 6cfd5a7c, c0ad08db | 155 |
| Retries by `run` | e48dac92 | 134 |
| Names | a904acc1, 1d62521f, b41de456, 0d3d1b5b, cfdaf52f, 92769ec3 | 906 |
| Mirror and import | 5cc0a82f, 7f67c9de | 236 |
| Conflicts | 52f51462, 4dd986ec, 049456c1, 87b3034e, 9a516860, 31b1151c, f15fe1ce, b76e5125 | 673 |
| Metered links | 6189462f, 7cc2b588, c38172dd, 23f5cb9e, 304e9863 | 276 |
| Readers | 62db8639, 8281f431 | 248 |
| Downloads | 7c4019d4, f76a5e4c, e6f7c1dd, eb82940c | 323 |
| History | 76cf115d, d4407047 | 265 |
| Folders | a0e39c24, 046ae08b, ff4609d9, e4073f26, 19473bc9, f40e1327, 695ea86b, 701416d2, a6b8b414, 883a716d | 2,143 |
| Segments and old streams | 8529ecbf, 13fbfc04, 2068f631, f3f801cc, 028eb48b | 644 |
| Saves that wait once | a7f8aa4b, f3f755bd | 491 |

| Folder | New features' lines in each file |
|---|---|
| `.` | import_merges.py 123, merges.py 175, requirements.txt 3 |
| `cases` | api.py 1, chores.py 3, council-liar.patch 1, disks.py 75, giving_up.py -1, imports.py 1, open.txt -5 |
| `decoders/src` | disk.rs 1, fleet.rs 13, folder.rs 3 |
| `lab/histories` | lost-cut-beneath-a-partial-shipmate.txt 8, lost-cut-beneath-an-old-disk.txt 14, metered-one-way-cut.txt 6 |
| `lab/src` | commands.rs 16, lib.rs 1, past.rs 80, report.rs 13 |
| `lab/src/check` | damage.rs 2, document.rs 13, fleet_record.rs 22, look.rs 13, mod.rs 5, reach.rs 36, record.rs 13, reports.rs 4 |
| `lab/src/fleet` | after_poll.rs 15, client.rs 105, conflicts.rs 26, damage.rs 28, faults.rs 30, folders.rs 75, give_ups.rs -1, history.rs 32, mod.rs 69, names.rs 96, orders.rs 129, outcomes.rs 23, readers.rs 42, settings.rs 10, silence.rs 54, verdict.rs 14, waits.rs 24 |
| `lab/src/fuzz` | corrections.rs 156, mod.rs 35, places.rs 2, readers.rs 35, removal_races.rs 4, voyages.rs 2, writing.rs 37 |
| `lab/src/fuzz/storm` | advice.rs 15, damage.rs 4, expulsions.rs 5, folders.rs 23, history.rs 20, limits.rs 10, links.rs 10, mod.rs 43, names.rs 35, steps.rs 1, syncs.rs 31 |
| `lab/src/host` | chapters.rs 34, disk.rs -4, doubts.rs -3, drive.rs 86, looks.rs 5, mod.rs 64, old_streams.rs 32, operator.rs 42, reach.rs 7, setup.rs 29, unsynced.rs 42 |
| `lab/src/load` | folders.rs 61, mod.rs 5, open.rs 3, plan.rs 4 |
| `lab/src/real` | look.rs 3, machine.rs 8, peer_runner.rs 11, record_file.rs 22, recorder.rs 11, setup.rs 37, user.rs 30 |
| `lab/src/real/merge` | mod.rs -3, resources.rs 8 |
| `lab/src/scenario` | mod.rs 37 |
| `lab/src/sim` | mod.rs 10, network.rs 1, probes.rs 8, site.rs 23, summary.rs 1, user.rs 48 |
| `lab/tests/simulated` | age.rs 189, checker.rs 1, conflicts.rs 245, crews.rs 6, damage.rs 11, evidence.rs 3, folders.rs 582, fuzzer.rs 1, giving_up.rs 17, main.rs 8, metered.rs 121, names.rs 303, old_disks.rs -78, reports.rs 2, retries.rs 147, returns.rs 10, rules.rs 109, scenarios.rs 19, segments.rs 127, transfers.rs 9, vouching.rs 110 |
| `model/src` | folders.rs 270, lib.rs 3 |
| `model/tests` | folders.rs 19 |
| `powercut` | Cargo.toml 1 |
| `powercut/src` | lib.rs 39, shim.rs 50 |
| `promises/planted` | bugs.patch -2, liar.patch 1 |
| `promises/src` | layout.rs 14, main.rs 4, record.rs 9, run.rs 8 |
| `promises/src/clients` | script.rs -1, searcher.rs 11, tracker.rs 5, typist.rs 9, watcher.rs 2 |
| `promises/src/damage` | ship.rs 1 |
| `promises/src/faults` | folders.rs 63, mod.rs 10, silence.rs 1 |
| `promises/src/fleet` | harm.rs 4, peer.rs 27 |
| `stories` | PROMISES.md 18, ageing.py 82, asides.py 63, bills.py 125, camps.py 159, check.py 5, conflicts.py 99, fleet.py 10, guests.py 71, mirror.py 59, names.py 135, restores.py 148, retries.py 71, stories.py 15, upgrade.py 75 |
| `systems` | guest.py 183, random.c 6, run 62, two-laptops 34 |
| `upgrade` | draft.mjs 23, keep.py 282, original.mjs 39 |
