# Fresh seeds, from 5d386a62 on

The aim was 20,000 seeds, with the last quarter on the newest code. **15,433 were run**, since the machine had four to six times more work than cores and the seeds had the lowest priority.
`--crossings` and `--corrections` are not among them.

| Kind | 5d386a62 | f6d0a51f | f96ce258 | 638eac83 | All |
|---|--:|--:|--:|--:|--:|
| Plain | 1,560 | 60 | 114 | 12 | 1,746 |
| `--folders` | 1,200 | 60 | 90 | 10 | 1,360 |
| `--deletions` | 2,400 | 120 | 456 | 48 | 3,024 |
| `--bad-disks` | 1,640 | 240 | 912 | 96 | 2,888 |
| `--bad-disks --folders` | 820 | 120 | 180 | 20 | 1,140 |
| `--parcels` | 2,340 | 120 | 555 | 60 | 3,075 |
| `--voyages` | 800 | 32 | 72 | 8 | 912 |
| `--backups` | 410 | 30 | 0 | 0 | 440 |
| `--readers` | 400 | 18 | 0 | 0 | 418 |
| `--logs` | 400 | 30 | 0 | 0 | 430 |
| All | 11,970 | 830 | 2,379 | 254 | 15,433 |
| Failed | 7 | 0 | 0 | 0 | 7 |

The first two are release builds. The others are test builds, with assertions, and the third was made just before f96ce258 from the same change on b5a177b7.
Seeds count up from 4100000000 for the first, 4120000000 for the second and 4140000000 for the others, with a million between kinds.
Four batches ran into a limit of 15 minutes, for want of a core. Run again on the same build, each passed within three minutes.

## The failures

| Seed | Kind | What it was | State |
|---|---|---|---|
| 4102001065 | `--parcels` | [A parcel's edits never reached a shipmate](bugs/a-parcels-edits-missed-a-shipmate.md) | Mended |
| 4106000374 | `--voyages` | [`exact` for an edit before its anchor](bugs/exact-before-its-anchor.md) | Mended |
| 4104001190 | `--folders` | [`absent` for a kept edit, for a moment](bugs/absent-before-a-second-write-off.md) | Mended |
| 4106000198 | `--voyages` | [Missing reports on a retired laptop](bugs/retired-in-mid-return-lacked-reports.md) | Mended |
| 4105000229 | `--bad-disks --folders` | [Needless reports after damage](bugs/damage-reported-an-old-write-off-again.md) | Mended |
| 4107000234 | `--backups` | [The check credited a backup with an unsynced edit](changed-checks/backups-of-unsynced-edits.md) | The check is mended |
| 4103000771 | Plain | [Probably the checker's fault](bugs/checker-credits-an-earlier-look.md) | Open |

One seed in 1,700 failed at 5d386a62. At that rate the later 3,463 would have had about two failures, so having none proves little.
Few of them are plain storms, which try the links hardest.

The lost edits of the first row need no rare fault: a script of ten lines shows them. But the fuzzer's camps are seldom apart from a shipmate whose link then goes on, so it took a thousand seeds to draw that.
