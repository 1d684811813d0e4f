# The last checks of 0.14.0

**The question for many hosts.** Do `bad-day` and `target` still keep every edit, and their figures, after two releases of fixes? One machine cannot say: together they take nearly 200 cores.

All is at 9064fe22, unless it says otherwise. The only later change to the program withholds one kind of choice.

## Many hosts

One run each. No edit was lost or refused, and no text was wrong. The target's `settle` was 4 minutes.

| | Must | At 374215a8 | Now |
|---|--:|--:|--:|
| `bad-day`, on twelve hosts: gates | all | all | all |
| `delay_p99`, s | 25 | 22.6 | 24.7 |
| `save_p99`, s | 0.3 | 0.035 | 0.048 |
| Bytes an edit | 7 | 6.83 | **7.21** |
| Largest peer, MiB | 140 | 158 | **154** |
| `target`, on sixteen: `delay_p99`, s | 3.2 | 3.6 | **5.6** |
| Largest peer, MiB, which is a gate | 128 | 141 | **146** |

The target's slowest edits are still those of returns: 12.9 s after a receiver's outage, and 1.9 s with no trouble. We did not measure what the hosts lost to other guests, so one run cannot say whether the code has got slower.

## The peak, in turns

Real `peak-short` on an idle machine of 32 cores. All six runs passed every gate.

| | `delay_p99`, s | `save_p99`, ms | Bytes an edit | Largest peer, MiB | Processor, s |
|---|--:|--:|--:|--:|--:|
| 03fe1e42 | 3.6, 3.2, 3.3 | 355, 332, 292 | 5.57, 5.47, 5.54 | 102, 103, 102 | 6,249, 6,058, 5,923 |
| e8f381f4 | 3.0, 3.4, 3.2 | 273, 179, 118 | 5.49, 5.34, 5.39 | 101, 97, 95 | 5,854, 5,759, 5,687 |

## One machine

Its load was between 40 and 320 on 32 cores.

| Check | Result |
|---|---|
| 10,000 fresh seeds from 7513682000: 2,000 plain, 1,500 each with backups and bad disks, 1,000 each of crossings and corrections, 800 of logs, 500 each of folders and deletions, 400 of fences, 300 each of parcels and readers, and 200 voyages | All pass |
| An independent check of the promises: 14 soaks with 93,254 saved edits and 237 faults, and the brief's own cases | Of 384, 155 held, 14 were broken and 215 not covered. No saved edit was lost. New: [moved files](bugs/a-returning-ship-lists-moved-files-nowhere.md) and [two ids](bugs/peers-at-rest-give-a-conflict-two-ids.md) |
| 3,000 trials of damage | All pass |
| Eight real peers upgraded from b07357ca under kills, with attachments, people and parcels on their way | Holds |
| Eight fleets upgraded from the first release, and the tests of every kept format | The fleets pass, and [36 of 37 tests](bugs/some-checks-outside-ci-are-stale.md) |
| 480 cases: all but the groups `doors` and `liars` | 446 hold, and 14 are open as listed. Three missed a time limit, and held on a quieter machine. One was a choice, and is mended. One is a known bug that was not listed. [Two have got worse](bugs/two-thin-fleets-miss-bounds-that-they-kept.md), and [13 are stale](bugs/some-checks-outside-ci-are-stale.md) |
| `cargo install` from a local git address, and `make demo` on a clean clone | Both work |
| The Debian package, unpacked | Its program works, but it is [over 10 MB](bugs/the-downloads-are-over-10-mb.md) |

The cases had not been run whole on 0.13.0. They found [a loss](bugs/a-new-line-in-a-new-run-passed-for-a-retry.md) that a fix of 0.13.0 had brought.

**Not run on this code:** `three-days`, the blackouts, `make promises`, `make stories`, `make figures`, and the builds for Windows and macOS.
