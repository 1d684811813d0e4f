# Runs of the stories

[`rigs/stories`](../rigs/promises/README.md#the-stories) holds real peers under load and faults against [84 promises](../rigs/stories/PROMISES.md).
An independent reader wrote the list and the check. No run was repeated. Minutes are on the peers' clocks, which run 20 times as fast.

## The first 300 runs, at 0d7b917

Ten of each story, with seeds 512734394–512734423, 758838063–758838302 and 925276423–925276452: 672,165 saved edits and 192,555 reports.
**132 runs broke a promise, and 20 promises were broken**, by 14 faults. 52 held, some only in part, and 12 are not checked by this.
No saved edit that a surviving disk had shown was lost, no marker went early, and no removal was silent. Beside them,
58 runs of `driftline-promises` (36913867–36913924) all passed.

| | Fault | Promises | Stories |
|--:|---|---|---|
| 1 | A retry doubles its edit after an old or empty disk. | A1, T2 | `retry_on_lost_disk` |
| 2 | A final `exact` is false. | R4 | `removed_again`, `handed_in`, both `comings_…` |
| 3 | Damage on a lone voter stops the fleet. | F1, F7, S2, T1, C2, S7 | `lone_voter_damage` |
| 4 | Shipmates do not see each other after the link drops in a preview. | S2, S6 | `preview_drop` |
| 5 | With the council out of reach, a returned ship's edits do not reach a member in contact. | S2, S6 | `no_council` |
| 6 | A newcomer and a ship that was cut off before the join exchange nothing. | S2, S6 | `newcomer` |
| 7 | A crew stops syncing if only one of it was admitted again, and the link then drops. | R8, S6 | `half_a_crew` |
| 8 | An old disk answers, even as `confirmed`, before it has caught up. | F2, F3 | `old_disk`, `lost_cut`, `lone_voter_copy`, `retry_on_lost_disk`, `comings_and_a_lost_disk` |
| 9 | Memory outgrows its multiple with all in contact, if one link is too thin. | C3 | `thin_churn` |
| 10 | After cleanup a document takes over three times its text. | C4 | `steady_churn`, `thin_churn` |
| 11 | Text vanishes, and deleted text comes back, while an edit is withdrawn. | S4, S5 | `removed_again`, `revocation`, `lost_cut`, `comings_and_a_lost_disk` |
| 12 | An `exact` edit changes sides with live text. | T3 | `comings_and_goings`, `revocation` |
| 13 | The policy removes more than a quarter of the fleet. | M4 | `policy` |
| 14 | A final `exact` becomes provisional again. | R6 | both `comings_…`, `good_standing` |

Faults 2, 11 and 12 show in only a few runs of their stories: it takes 30 runs of each to clear them.
One run, `commands` 512734409, is left out of the verdicts: the story waited 0.6 s for a ticket of 1 s to expire, and now waits 3 s.
The judge was wrong about seven more, and every failed record was judged again once it had been mended.

## Again at 0d7b917, by a second reader

    python3 -B rigs/stories/check.py --runs 30 --jobs 8 --keep DIR    # the release build; it drew the seeds 739402713–739402742

There were 54,719 saved edits, and every story reached its state. **14 of the 30 runs failed, and 19 promises were broken**: the same as before,
but for T3. Every fault showed again except 12, and no other did.

| Seed | Story | Saved edits | Verdict | Broken promises | Faults |
|---|---|--:|---|---|---|
| 739402713 | `good_standing` | 982 | passed | | |
| 739402714 | `handed_in` | 1,394 | passed | | |
| 739402715 | `no_council` | 1,914 | **failed** | S2, S6 | 5 |
| 739402716 | `half_a_crew` | 2,940 | **failed** | R8, S6 | 7 |
| 739402717 | `newcomer` | 2,993 | **failed** | S2, S6 | 6 |
| 739402718 | `preview_drop` | 1,453 | **failed** | S2, S6 | 4 |
| 739402719 | `old_disk` | 2,142 | **failed** | F2 | 8 |
| 739402720 | `empty_disk` | 943 | passed | | |
| 739402721 | `retry_on_lost_disk` | 118 | **failed** | A1, T2 | 1 |
| 739402722 | `one_sector` | 676 | passed | | |
| 739402723 | `worse_damage` | 631 | passed | | |
| 739402724 | `lone_voter_damage` | 305 | **failed** | C2, F1, F7, S2, S7, T1 | 3 |
| 739402725 | `lone_voter_copy` | 997 | **failed** | F2 | 8 |
| 739402726 | `many_restarts` | 2,269 | passed | | |
| 739402727 | `steady_churn` | 2,086 | **failed** | C4 | 10 |
| 739402728 | `thin_churn` | 2,132 | **failed** | C3, C4 | 9, 10 |
| 739402729 | `ten_thousand` | 11,769 | passed | | |
| 739402730 | `retirement` | 856 | passed | | |
| 739402731 | `revocation` | 620 | passed | | |
| 739402732 | `lost_council` | 516 | passed | | |
| 739402733 | `policy` | 2,915 | **failed** | M4 | 13 |
| 739402734 | `each_other` | 1,389 | passed | | |
| 739402735 | `lost_cut` | 779 | **failed** | F2, F3, S4, S5 | 8, 11 |
| 739402736 | `comings_and_goings` | 2,852 | passed | | |
| 739402737 | `comings_and_a_lost_disk` | 1,868 | **failed** | R6 | 14 |
| 739402738 | `failing_disk` | 1,448 | passed | | |
| 739402739 | `commands` | 61 | passed | | |
| 739402740 | `storm` | 1,838 | passed | | |
| 739402741 | `removal` | 817 | passed | | |
| 739402742 | `removed_again` | 3,016 | **failed** | R4 | 2 |

One kind of breach had not been printed before: `R4/false-exact-plain`, five times in `removed_again` 739402742. Those edits are `tim`'s,
who was removed once. Its shipmate `sam` was admitted first, and was removed twice more before `tim` came back. The insert `tim-365` showed
ashore during `sam`'s first return, long after every voter had seen its anchor deleted, and was called a final `exact` after `tim`'s own return.
So it is counted under fault 2, as an edit that a shipmate carried. The judge says "plain" because it takes a peer to be back once its link is.

Beside it ran the other check, on the same program:

    driftline-promises run driftline --first 2217265486 --seeds 8 --jobs 4

| Seed | Saved edits | Verdict |
|---|--:|---|
| 2217265486 | 8,331 | passed |
| 2217265487 | 16,380 | passed |
| 2217265488 | 17,953 | passed |
| 2217265489 | 12,237 | passed |
| 2217265490 | 7,755 | passed |
| 2217265491 | 14,953 | passed |
| 2217265492 | 9,605 | passed |
| 2217265493 | 7,761 | passed |

## After the fixes, by a third reader

This reader wrote none of the product. The 30 stories were run with the check **as it was frozen**, at 5a9d339, on release builds. No run was repeated, and every story reached its state.

At bbf6b4a, **6 of the 30 runs failed, and 5 promises were broken**: S2, S6, R8, F2 and C4. With four new stories, **14 were**: also F1, F5, T1, C2, S7, N6, R2, R3, and M7, where the judge is wrong.
Faults 4, 17 and 18 showed at 037bdfb and are still open, which adds W3 and R4. No saved edit that a surviving disk had shown was lost, and no marker went early.

| | Fault | Promises | At bbf6b4a |
|--:|---|---|---|
| 3 | Damage on a lone voter stopped the fleet until `restore-council`. | F1, F7, S2, T1, C2, S7 | [Mended](bugs/rebuilt-table-passed-for-a-copy.md) |
| 4 | [Shipmates and a preview](bugs/shipmates-write-apart-on-a-preview.md) | S2, S6 | Open |
| 5 | [A returned ship with no council](bugs/returned-members-edits-wait-for-the-council.md) | S2, S6 | Open |
| 6 | [A newcomer and a ship](bugs/no-proof-of-admission.md) | S2, S6 | Open |
| 7 | [Half a crew](bugs/crew-of-which-one-is-back.md) | R8, S6 | Open |
| 8 | [Lost disks answer without what they had](bugs/old-disk-passed-for-current.md). In all six failed runs of `lost_cut`, no surviving peer had shown what confirmed texts lacked. Copies that are apart answer unconfirmed after four minutes. | F2 | Partly mended |
| 10 | [A cleaned document takes over three times its text](bugs/cleaned-document-takes-over-three-times.md) | C4 | Open |
| 15 | New: [a council of copies confirmed its text by its old roster](bugs/copies-confirmed-by-their-old-roster.md). | F2, F3 | Mended |
| 16 | New: `import` doubled a row in which each side had changed another cell. 0d7b917 merged some of those. | I2 | Mended by 3020f48 |
| 17 | New: [an absent shipmate is counted as in contact](bugs/absent-shipmate-counted-in-contact.md) for some seconds. | W3 | Open |
| 18 | What is left of 2: [`exact` beside another removed peer's delete](bugs/exact-beside-another-removed-peers-delete.md). | R4 | Open |
| 19 | New: [a give-up leaves an edit with no report, and blames a sound disk](bugs/give-up-blames-a-sound-disk.md). | R2, R3 | Open |
| 20 | New: [a restored voter that restarts makes the council wait for an operator](bugs/restarted-copy-waits-for-an-operator.md). | F1, F5, S2, T1, C2, S7 | Mended after these runs |
| 21 | [A transfer begins again for ever](bugs/transfers-begin-again.md) if its laptop is shut down between contacts. Through mere outages it arrived in every run. | N6, S2 | Open |

Faults 1, 9 and 11 to 14 did not show. That clears neither 11 nor 12, since their stories ran eight times each, and not 30.
"Judge" below is a breach that is no fault. In `revocation`, a revoked laptop read an epoch with its reason [withheld](bugs/expelled-key-follows-the-roster.md).
In `give_up`, the story restores a damaged lone voter's council, as its status offers, and the judge allows that only after a disk is gone.

### At 037bdfb

    check.py --runs 30 --jobs 8 --keep DIR

| Seed | Story | Saved edits | Verdict | Broken promises | Faults |
|---|---|--:|---|---|---|
| 315203964 | `each_other` | 3,191 | passed | | |
| 315203965 | `lost_cut` | 867 | **failed** | F2 | 8 |
| 315203966 | `comings_and_goings` | 4,002 | passed | | |
| 315203967 | `comings_and_a_lost_disk` | 2,708 | passed | | |
| 315203968 | `failing_disk` | 913 | passed | | |
| 315203969 | `commands` | 66 | passed | | |
| 315203970 | `storm` | 1,674 | passed | | |
| 315203971 | `removal` | 458 | passed | | |
| 315203972 | `removed_again` | 2,078 | passed | | |
| 315203973 | `good_standing` | 1,079 | passed | | |
| 315203974 | `handed_in` | 1,399 | passed | | |
| 315203975 | `no_council` | 1,863 | **failed** | S2, S6 | 5 |
| 315203976 | `half_a_crew` | 1,707 | **failed** | R8, S6 | 7 |
| 315203977 | `newcomer` | 2,664 | **failed** | S2, S6 | 6 |
| 315203978 | `preview_drop` | 1,732 | **failed** | S2, S6, W3 | 4, 17 |
| 315203979 | `old_disk` | 1,196 | passed | | |
| 315203980 | `empty_disk` | 599 | passed | | |
| 315203981 | `retry_on_lost_disk` | 95 | passed | | |
| 315203982 | `one_sector` | 1,979 | passed | | |
| 315203983 | `worse_damage` | 860 | passed | | |
| 315203984 | `lone_voter_damage` | 506 | **failed** | C2, F1, F7, S2, S7, T1 | 3 |
| 315203985 | `lone_voter_copy` | 991 | passed | | |
| 315203986 | `many_restarts` | 2,601 | passed | | |
| 315203987 | `steady_churn` | 2,081 | passed | | |
| 315203988 | `thin_churn` | 2,177 | **failed** | C4 | 10 |
| 315203989 | `ten_thousand` | 15,210 | passed | | |
| 315203990 | `retirement` | 1,324 | passed | | |
| 315203991 | `revocation` | 630 | passed | | |
| 315203992 | `lost_council` | 874 | passed | | |
| 315203993 | `policy` | 1,788 | passed | | |

    driftline-promises run driftline --first 2512089791 --seeds 12 --jobs 3

| Seed | Saved edits | Verdict |
|---|--:|---|
| 2512089791 | 21,025 | passed |
| 2512089792 | 12,323 | passed |
| 2512089793 | 12,033 | passed |
| 2512089794 | 9,877 | passed |
| 2512089795 | 17,386 | passed |
| 2512089796 | 14,244 | passed |
| 2512089797 | 12,704 | passed |
| 2512089798 | 8,365 | passed |
| 2512089799 | 21,516 | passed |
| 2512089800 | 10,573 | passed |
| 2512089801 | 12,677 | passed |
| 2512089802 | 12,247 | passed |

Six more of each story whose faults are rare:

    check.py --runs 36 --jobs 8 --keep DIR --story removed_again --story comings_and_goings --story comings_and_a_lost_disk \
             --story revocation --story handed_in --story lost_cut

| Seed | Story | Saved edits | Verdict | Broken promises | Faults |
|---|---|--:|---|---|---|
| 265277276 | `comings_and_a_lost_disk` | 1,555 | passed | | |
| 265277277 | `revocation` | 357 | passed | | |
| 265277278 | `handed_in` | 1,416 | passed | | |
| 265277279 | `lost_cut` | 896 | **failed** | F2 | 8 |
| 265277280 | `removed_again` | 942 | passed | | |
| 265277281 | `comings_and_goings` | 3,575 | passed | | |
| 265277282 | `comings_and_a_lost_disk` | 3,365 | passed | | |
| 265277283 | `revocation` | 796 | passed | | |
| 265277284 | `handed_in` | 853 | passed | | |
| 265277285 | `lost_cut` | 950 | **failed** | F2 | 8 |
| 265277286 | `removed_again` | 2,544 | passed | | |
| 265277287 | `comings_and_goings` | 1,774 | passed | | |
| 265277288 | `comings_and_a_lost_disk` | 1,386 | passed | | |
| 265277289 | `revocation` | 1,229 | passed | | |
| 265277290 | `handed_in` | 1,475 | passed | | |
| 265277291 | `lost_cut` | 1,288 | passed | | |
| 265277292 | `removed_again` | 2,954 | passed | | |
| 265277293 | `comings_and_goings` | 1,699 | passed | | |
| 265277294 | `comings_and_a_lost_disk` | 2,191 | passed | | |
| 265277295 | `revocation` | 1,095 | **failed** | M5 | judge |
| 265277296 | `handed_in` | 1,070 | passed | | |
| 265277297 | `lost_cut` | 2,388 | **failed** | F2 | 8 |
| 265277298 | `removed_again` | 1,128 | passed | | |
| 265277299 | `comings_and_goings` | 1,580 | passed | | |
| 265277300 | `comings_and_a_lost_disk` | 3,049 | passed | | |
| 265277301 | `revocation` | 941 | passed | | |
| 265277302 | `handed_in` | 2,161 | passed | | |
| 265277303 | `lost_cut` | 686 | passed | | |
| 265277304 | `removed_again` | 1,595 | passed | | |
| 265277305 | `comings_and_goings` | 3,292 | passed | | |
| 265277306 | `comings_and_a_lost_disk` | 5,299 | **failed** | R4 | 18 |
| 265277307 | `revocation` | 793 | passed | | |
| 265277308 | `handed_in` | 646 | passed | | |
| 265277309 | `lost_cut` | 930 | **failed** | F2 | 8 |
| 265277310 | `removed_again` | 3,378 | passed | | |
| 265277311 | `comings_and_goings` | 5,880 | passed | | |

### At bbf6b4a

    check.py --runs 30 --jobs 8 --keep DIR

| Seed | Story | Saved edits | Verdict | Broken promises | Faults |
|---|---|--:|---|---|---|
| 689253716 | `comings_and_goings` | 1,688 | passed | | |
| 689253717 | `comings_and_a_lost_disk` | 6,411 | passed | | |
| 689253718 | `failing_disk` | 973 | passed | | |
| 689253719 | `commands` | 70 | passed | | |
| 689253720 | `storm` | 2,769 | passed | | |
| 689253721 | `removal` | 799 | passed | | |
| 689253722 | `removed_again` | 2,256 | passed | | |
| 689253723 | `good_standing` | 1,588 | passed | | |
| 689253724 | `handed_in` | 861 | passed | | |
| 689253725 | `no_council` | 3,061 | **failed** | S2, S6 | 5 |
| 689253726 | `half_a_crew` | 2,947 | **failed** | R8, S6 | 7 |
| 689253727 | `newcomer` | 2,954 | **failed** | S2, S6 | 6 |
| 689253728 | `preview_drop` | 513 | passed | | |
| 689253729 | `old_disk` | 966 | passed | | |
| 689253730 | `empty_disk` | 1,409 | passed | | |
| 689253731 | `retry_on_lost_disk` | 97 | passed | | |
| 689253732 | `one_sector` | 1,713 | passed | | |
| 689253733 | `worse_damage` | 994 | passed | | |
| 689253734 | `lone_voter_damage` | 289 | passed | | |
| 689253735 | `lone_voter_copy` | 427 | passed | | |
| 689253736 | `many_restarts` | 2,425 | passed | | |
| 689253737 | `steady_churn` | 2,095 | **failed** | C4 | 10 |
| 689253738 | `thin_churn` | 2,145 | **failed** | C4 | 10 |
| 689253739 | `ten_thousand` | 12,792 | passed | | |
| 689253740 | `retirement` | 1,123 | passed | | |
| 689253741 | `revocation` | 1,078 | passed | | |
| 689253742 | `lost_council` | 1,380 | passed | | |
| 689253743 | `policy` | 1,879 | passed | | |
| 689253744 | `each_other` | 3,569 | passed | | |
| 689253745 | `lost_cut` | 750 | **failed** | F2 | 8 |

    driftline-promises run driftline --first 1905559465 --seeds 12 --jobs 3

| Seed | Saved edits | Verdict |
|---|--:|---|
| 1905559465 | 11,023 | passed |
| 1905559466 | 8,328 | passed |
| 1905559467 | 15,501 | passed |
| 1905559468 | 11,438 | passed |
| 1905559469 | 10,487 | passed |
| 1905559470 | 11,516 | passed |
| 1905559471 | 18,242 | passed |
| 1905559472 | 12,718 | passed |
| 1905559473 | 15,036 | passed |
| 1905559474 | 7,659 | passed |
| 1905559475 | 17,529 | passed |
| 1905559476 | 11,421 | passed |

### The four new stories, and single runs

`backups_of_three_days`, `give_up`, `imports` and `short_contacts` were added with no change to the judge, and each fails at 0d7b917. These runs used `rigs/stories`, with `--story NAME`.
Until ef2983b its `lone_voter_damage` called an operator, and its judge let a damaged lone voter be restored: that holds for the runs at 0d7b917 and 037bdfb.
The runs of `preview_drop` used the frozen check, to see whether fault 17 is old. It is.

| Program | Seed | Story | Saved edits | Verdict | Broken promises | Faults |
|---|---|---|--:|---|---|---|
| 0d7b917 | 210494332 | `backups_of_three_days` | 1,342 | **failed** | C2, F1, F2, F3, F5, S2, S4, S5, S7, T1, W1 | |
| 0d7b917 | 210494333 | `give_up` | 868 | **failed** | F13 | |
| 0d7b917 | 210494330 | `imports` | 52 | passed | | |
| 0d7b917 | 792591257 | `imports` | 385 | **failed** | I2 | |
| 0d7b917 | 991592612 | `imports` | 392 | **failed** | I2 | |
| 0d7b917 | 659670124 | `preview_drop` | 525 | passed | | |
| 0d7b917 | 659670125 | `preview_drop` | 578 | passed | | |
| 0d7b917 | 659670126 | `preview_drop` | 1,407 | **failed** | S2, S6 | |
| 0d7b917 | 659670127 | `preview_drop` | 671 | passed | | |
| 0d7b917 | 210494331 | `short_contacts` | 389 | **failed** | N6, S2 | |
| 037bdfb | 130276841 | `backups_of_three_days` | 2,089 | **failed** | F2, F3 | 8, 15 |
| 037bdfb | 454398312 | `backups_of_three_days` | 1,963 | **failed** | F2, F3 | 8, 15 |
| 037bdfb | 454398316 | `backups_of_three_days` | 3,048 | **failed** | F2, F3 | 8, 15 |
| 037bdfb | 130276842 | `commands` | 68 | passed | | |
| 037bdfb | 130276840 | `give_up` | 1,424 | passed | | |
| 037bdfb | 454398309 | `give_up` | 1,432 | passed | | |
| 037bdfb | 454398313 | `give_up` | 780 | passed | | |
| 037bdfb | 454398310 | `imports` | 558 | **failed** | I2 | 16 |
| 037bdfb | 454398314 | `imports` | 204 | **failed** | I2 | 16 |
| 037bdfb | 425934975 | `lone_voter_damage` | 636 | passed | | |
| 037bdfb | 425934976 | `lone_voter_damage` | 984 | passed | | |
| 037bdfb | 454398311 | `short_contacts` | 397 | **failed** | N6, S2 | 21 |
| 037bdfb | 454398315 | `short_contacts` | 393 | **failed** | N6, S2 | 21 |
| 6134cc1 | 626370794 | `give_up` | 2,946 | **failed** | M7, R2, R3 | 19, judge |
| 6134cc1 | 626370796 | `give_up` | 2,203 | passed | | |
| 6134cc1 | 626370793 | `lone_voter_damage` | 304 | passed | | |
| 6134cc1 | 626370795 | `lone_voter_damage` | 452 | passed | | |
| bbf6b4a | 272215440 | `backups_of_three_days` | 2,075 | **failed** | C2, F1, F2, F5, S2, S7, T1 | 8, 20 |
| bbf6b4a | 272215444 | `backups_of_three_days` | 1,847 | **failed** | C2, F1, F2, F5, S2, S7, T1 | 8, 20 |
| bbf6b4a | 272215437 | `give_up` | 1,914 | **failed** | M7, R2, R3 | 19, judge |
| bbf6b4a | 272215441 | `give_up` | 898 | passed | | |
| bbf6b4a | 272215438 | `imports` | 51 | passed | | |
| bbf6b4a | 272215442 | `imports` | 50 | passed | | |
| bbf6b4a | 272215439 | `short_contacts` | 361 | **failed** | N6, S2 | 21 |
| bbf6b4a | 272215443 | `short_contacts` | 383 | **failed** | N6, S2 | 21 |

`imports` 210494330 was a first draft, in which nobody added a row. In 991592612 the colleague could still change the row beside the added ones, which is a stated limit.

To find what sets off fault 20, `backups_of_three_days` was run with two minutes apart, with its last restart aimed or left out, and with `restore-council` after eight minutes of waiting.
The judge takes that restoration for a breach of M7.

| Program | Seed | Restart | Came to rest by itself | Broken promises |
|---|---|---|---|---|
| 037bdfb | 131958678 | no | yes | F2, F3 |
| 037bdfb | 386531017 | no | yes | F2, F3 |
| 037bdfb | 422900965 | yes | **no** | F2, F3, M7 |
| 037bdfb | 987630875 | yes | yes | F2, F3 |
| bbf6b4a | 154876583 | no | yes | |
| bbf6b4a | 42990642 | no | yes | |
| bbf6b4a | 484782824 | yes | **no** | M7 |
| bbf6b4a | 582623180 | yes | **no** | F2, M7 |

## At b47a1b1

The frozen check once more, run by the author of the last fix: 30 runs from seed 573272535, with 63,653 saved edits. Five failed, all by open bugs:
`steady_churn` 573272537 and `thin_churn` 573272538 (C4), `no_council` 573272555 and `newcomer` 573272557 (S2, S6), and `half_a_crew` 573272556 (R8, S6).

## At 23eaa1c, by a fourth reader

This reader wrote none of the product. Release builds, fresh seeds, a busy machine. No run was repeated, and every story reached its state.
With the frozen check, **6 of the 30 runs failed, and 5 promises were broken**: S2, S6, R8, F2 and C4. The four newer stories add N6, R2, R3, and M7, where the judge is wrong.
Every failure is one of the faults above, and 20 did not show again. The records say more about three of them:

- **Fault 8** is three things. In `backups_of_three_days` no confirmed text was old, but the three copies answered unconfirmed after four minutes with only each other in contact.
  They also went on doing so for up to 40 s **after the ship, which had everything, was in contact**: 60 reads in the three runs. That had not been noted.
  In `lost_cut`, confirmed texts lacked 367 characters that the three voters typed about when they were cut off or later, and that no surviving peer had shown.
- **Fault 19** also hits a member that was never removed. The hut's sound disk called its entry "Saved here, and then damaged. It comes back if another peer has it".
  The judge is wrong about M7 there because it allows a restoration only after a disk is gone. The only voter was damaged, had decided nothing for five minutes, and offered `restore-council` in its status.
- **Fault 10**: in `steady_churn`, 2 kB of text took 95 kB at rest.

The frozen check, `check.py --runs 30 --jobs 8`:

| Seed | Story | Saved edits | Verdict | Broken promises | Faults |
|---|---|--:|---|---|---|
| 971947036 | `many_restarts` | 2,332 | passed | | |
| 971947037 | `steady_churn` | 2,105 | **failed** | C4 | 10 |
| 971947038 | `thin_churn` | 2,078 | **failed** | C4 | 10 |
| 971947039 | `ten_thousand` | 11,522 | passed | | |
| 971947040 | `retirement` | 1,731 | passed | | |
| 971947041 | `revocation` | 1,625 | passed | | |
| 971947042 | `lost_council` | 1,312 | passed | | |
| 971947043 | `policy` | 1,133 | passed | | |
| 971947044 | `each_other` | 3,501 | passed | | |
| 971947045 | `lost_cut` | 2,368 | **failed** | F2 | 8 |
| 971947046 | `comings_and_goings` | 2,347 | passed | | |
| 971947047 | `comings_and_a_lost_disk` | 2,413 | passed | | |
| 971947048 | `failing_disk` | 935 | passed | | |
| 971947049 | `commands` | 61 | passed | | |
| 971947050 | `storm` | 1,714 | passed | | |
| 971947051 | `removal` | 538 | passed | | |
| 971947052 | `removed_again` | 1,424 | passed | | |
| 971947053 | `good_standing` | 1,557 | passed | | |
| 971947054 | `handed_in` | 1,366 | passed | | |
| 971947055 | `no_council` | 4,960 | **failed** | S2, S6 | 5 |
| 971947056 | `half_a_crew` | 1,814 | **failed** | R8, S6 | 7 |
| 971947057 | `newcomer` | 1,814 | **failed** | S2, S6 | 6 |
| 971947058 | `preview_drop` | 536 | passed | | |
| 971947059 | `old_disk` | 881 | passed | | |
| 971947060 | `empty_disk` | 958 | passed | | |
| 971947061 | `retry_on_lost_disk` | 275 | passed | | |
| 971947062 | `one_sector` | 1,076 | passed | | |
| 971947063 | `worse_damage` | 1,585 | passed | | |
| 971947064 | `lone_voter_damage` | 348 | passed | | |
| 971947065 | `lone_voter_copy` | 1,009 | passed | | |

With the same check, three more of each of four stories whose faults show only in some runs:

| Seed | Story | Saved edits | Verdict | Broken promises | Faults |
|---|---|--:|---|---|---|
| 42596026 | `comings_and_a_lost_disk` | 3,792 | passed | | |
| 42596027 | `preview_drop` | 1,388 | **failed** | S2, S6 | 4 |
| 42596028 | `removed_again` | 1,156 | passed | | |
| 42596029 | `comings_and_goings` | 2,322 | passed | | |
| 42596030 | `comings_and_a_lost_disk` | 1,878 | passed | | |
| 42596031 | `preview_drop` | 1,450 | **failed** | S2, S6 | 4 |
| 42596032 | `removed_again` | 1,480 | passed | | |
| 42596033 | `comings_and_goings` | 5,583 | passed | | |
| 42596034 | `comings_and_a_lost_disk` | 1,760 | passed | | |
| 42596035 | `preview_drop` | 1,353 | **failed** | S2, S6 | 4 |
| 42596036 | `removed_again` | 3,017 | passed | | |
| 42596037 | `comings_and_goings` | 1,240 | passed | | |

The four newer stories, from `rigs/stories`:

| Seed | Story | Saved edits | Verdict | Broken promises | Faults |
|---|---|--:|---|---|---|
| 767530332 | `backups_of_three_days` | 1,148 | **failed** | F2 | 8 |
| 767530333 | `give_up` | 1,763 | **failed** | M7, R2, R3 | 19, judge |
| 767530334 | `imports` | 46 | passed | | |
| 767530335 | `short_contacts` | 362 | **failed** | N6 | 21 |
| 767530336 | `backups_of_three_days` | 3,048 | **failed** | F2 | 8 |
| 767530337 | `give_up` | 2,302 | passed | | |
| 767530338 | `imports` | 52 | passed | | |
| 767530339 | `short_contacts` | 380 | **failed** | N6, S2 | 21 |
| 767530340 | `backups_of_three_days` | 1,974 | **failed** | F2 | 8 |
| 767530341 | `give_up` | 1,411 | passed | | |
| 767530342 | `imports` | 50 | passed | | |
| 767530343 | `short_contacts` | 386 | **failed** | N6, S2 | 21 |

`driftline-promises run driftline --first 1900160071 --seeds 24 --jobs 3`: all 24 passed, with 324,738 saved edits.

## At 9b56c23, by a tester

This reader wrote none of the product. Release builds, fresh seeds, a very busy machine. No run was repeated, and every story reached its state.
With the frozen check, **4 of the 30 runs failed, and 4 promises were broken**: S2, S6, T4 and F2. Of the rest, 68 held and 12 are not checked by this. There were 54,403 saved edits.
The four newer stories add only M7, where the judge is wrong. No saved edit that a surviving disk had shown was lost, and no marker went early.
Faults 5, 7, 10, 19 and 21 did not show, in one run each. Every failure is a known issue:

- **Fault 4**, in `preview_drop`: after 15 minutes in contact, an edit of `sam` had not reached its shipmate. Both were members.
- **Fault 6**, in `newcomer`: nothing passed between the newcomer and the ship in 15 minutes.
- **Fault 8**. In `lost_cut`, confirmed texts lacked three characters that a voter had typed under a second before all three voters lost their disks, and that no surviving peer had shown.
  No program could have brought those back. In `backups_of_three_days`, the copies answered 141 reads with old text, unconfirmed, once their four minutes had passed.
  All but three came before the ship was let back into contact, and those three within 6 s of that.
- **Fault 22** is new in these runs, and came with the fix of 5: [a bystander's edit waits with another's](bugs/bystander-waits-for-a-claim.md). In `no_council`, `di` was never removed, and now gets the ship's
  stranded text. Four edits that it typed beside that were issued again and reported, three as `exact` and one as `moved`.
- **The judge** is wrong about M7 in `give_up`, as before: it allows a restoration only after a disk is gone. The only voter was damaged, waited for an absent member, and offered `restore-council` in its status.

The frozen check, `check.py --runs 30 --jobs 8`:

| Seed | Story | Saved edits | Verdict | Broken promises | Faults |
|---|---|--:|---|---|---|
| 355264341 | `revocation` | 1,652 | passed | | |
| 355264342 | `lost_council` | 863 | passed | | |
| 355264343 | `policy` | 1,818 | passed | | |
| 355264344 | `each_other` | 2,310 | passed | | |
| 355264345 | `lost_cut` | 1,116 | **failed** | F2 | 8 |
| 355264346 | `comings_and_goings` | 3,079 | passed | | |
| 355264347 | `comings_and_a_lost_disk` | 2,104 | passed | | |
| 355264348 | `failing_disk` | 551 | passed | | |
| 355264349 | `commands` | 48 | passed | | |
| 355264350 | `storm` | 2,676 | passed | | |
| 355264351 | `removal` | 506 | passed | | |
| 355264352 | `removed_again` | 1,488 | passed | | |
| 355264353 | `good_standing` | 2,692 | passed | | |
| 355264354 | `handed_in` | 855 | passed | | |
| 355264355 | `no_council` | 1,219 | **failed** | T4 | 22 |
| 355264356 | `half_a_crew` | 553 | passed | | |
| 355264357 | `newcomer` | 1,759 | **failed** | S2, S6 | 6 |
| 355264358 | `preview_drop` | 1,386 | **failed** | S2, S6 | 4 |
| 355264359 | `old_disk` | 1,835 | passed | | |
| 355264360 | `empty_disk` | 955 | passed | | |
| 355264361 | `retry_on_lost_disk` | 202 | passed | | |
| 355264362 | `one_sector` | 1,668 | passed | | |
| 355264363 | `worse_damage` | 840 | passed | | |
| 355264364 | `lone_voter_damage` | 516 | passed | | |
| 355264365 | `lone_voter_copy` | 597 | passed | | |
| 355264366 | `many_restarts` | 2,431 | passed | | |
| 355264367 | `steady_churn` | 2,068 | passed | | |
| 355264368 | `thin_churn` | 2,148 | passed | | |
| 355264369 | `ten_thousand` | 13,796 | passed | | |
| 355264370 | `retirement` | 672 | passed | | |

The four newer stories, from `rigs/stories`:

| Seed | Story | Saved edits | Verdict | Broken promises | Faults |
|---|---|--:|---|---|---|
| 255861240 | `backups_of_three_days` | 1,221 | **failed** | F2 | 8 |
| 255861241 | `give_up` | 2,624 | **failed** | M7 | judge |
| 255861242 | `imports` | 71 | passed | | |
| 255861243 | `short_contacts` | 218 | passed | | |

`driftline-promises run driftline --first 3018431980 --seeds 24 --jobs 6`: all 24 passed, with 272,449 saved edits.

| Seed | Saved edits | Verdict |
|---|--:|---|
| 3018431980 | 12,072 | passed |
| 3018431981 | 9,269 | passed |
| 3018431982 | 6,277 | passed |
| 3018431983 | 15,633 | passed |
| 3018431984 | 6,755 | passed |
| 3018431985 | 6,547 | passed |
| 3018431986 | 7,460 | passed |
| 3018431987 | 17,081 | passed |
| 3018431988 | 7,572 | passed |
| 3018431989 | 8,305 | passed |
| 3018431990 | 9,543 | passed |
| 3018431991 | 15,611 | passed |
| 3018431992 | 9,263 | passed |
| 3018431993 | 10,861 | passed |
| 3018431994 | 6,751 | passed |
| 3018431995 | 20,890 | passed |
| 3018431996 | 11,998 | passed |
| 3018431997 | 11,664 | passed |
| 3018431998 | 8,178 | passed |
| 3018431999 | 32,883 | passed |
| 3018432000 | 8,438 | passed |
| 3018432001 | 7,197 | passed |
| 3018432002 | 7,791 | passed |
| 3018432003 | 14,410 | passed |

## Old disks at 9b56c23, by a fifth reader

This reader wrote none of that build. `rigs/stories`, release build, a busy machine, seeds 637070943–637071062. No run was repeated, and every story reached its state.

| Story | Runs | Saved edits | Failed | Broken promises |
|---|--:|--:|--:|---|
| `retry_on_lost_disk` | 30 | 5,378 | 0 | |
| `lone_voter_copy` | 30 | 22,660 | 0 | |
| `old_disk` | 30 | 50,268 | **1** | T4 |
| `lost_cut` | 30 | 39,530 | **17** | F2 |

- **`old_disk` 637070985.** Two members showed what a restored laptop had typed on its old disk, and typed on that old copy. Their eight edits were kept, and reported. That is [an open bug](bugs/bystander-waits-for-a-claim.md).
- **`lost_cut`.** In all 17, every character that an answer lacked had been shown only by the three voters whose disks were then lost together. [No program can bring that back](bugs/old-disk-passed-for-current.md).
  What can be kept held in all 30: no answer in contact lacked what a surviving disk had shown.

`rigs/cases/run backups`, with the two fixes that this reading led to: 21 hold, and `original_folder_comes_back` fails as [it must](bugs/original-folder-comes-back.md).

## Returns and reports

An independent tester ran `removed_again`, `comings_and_goings`, `comings_and_a_lost_disk`, `revocation`, `retirement` and `give_up`, 34 times each, on release builds. No run was repeated, and every story reached its state.
**6 of the 204 runs failed.** `removed_again`, `comings_and_goings`, `revocation` and `retirement` passed all of theirs. No report was a false `exact`, and no final one changed.

| Program | Seeds | Runs | Saved edits | Failed |
|---|---|--:|--:|--:|
| 9b56c23 | 302997340–302997363 | 24 | 44,341 | 1 |
| With the first fix for [a delete that is lost with its rival](bugs/delete-is-lost-with-its-rival.md) | 163757428–163757505 | 78 | 172,131 | 2 |
| 5e4d689 | 584361697–584361798 | 102 | 226,325 | 3 |

| Seeds | Story | Broken | Why |
|---|---|---|---|
| 302997341 | `give_up` | M7 | The judge was wrong, and [is ported](changed-checks/reports.md). The later runs had the port. |
| 584361707 | `give_up` | A1 | A retry crossed the give-up, and so took effect in the new text, under new ids. A1 allows no exception. [Mended since](bugs/retry-crossed-a-give-up.md). |
| 163757432, 584361716 | `comings_and_a_lost_disk` | T3 | [Two concurrent inserts change sides](bugs/concurrent-edits-change-sides.md). Open. |
| 163757456, 584361734 | `comings_and_a_lost_disk` | T4 | A member's edit beside a dead one was reported. These runs were before c1ae99b, which is meant to mend that. |

The 27 cases of `returns` hold at 5e4d689. In the simulator:

| Fuzzer | Program | First seed | Seeds | Failed |
|---|---|--:|--:|---|
| `--voyages` | The second above | 771203311 | 10,000 | 12 crews apart, 1 preview that lacked what was shown, and 1 [needless `moved`](bugs/moved-after-the-move.md), which is open |
| `--voyages` | 5e4d689 | 551203311 | 2,000 | 2 crews apart, and 1 needless `moved`, which is mended |
| `--voyages` | With that mended | 331203311 | 1,000 | None |
| Storms | 5e4d689 | 918273645 | 2,500 | None |
| Storms, with two damaged holders | 5e4d689 | 66120987 | 2,000 | 3 [unreported moves](bugs/move-at-a-write-off-is-not-told-to-its-author.md), which are open. None once the checker excuses those. |

All of these were before c1ae99b's fixes to crews. Of the 1,035,598 reports in the 10,000 voyages, 33% were `exact`, 39% `moved`, 10% `already-gone`, 13% `refused` and 5% `unchecked`, half of those on retired or revoked peers.
With those fixes, 1,000 storms from 44120987 and 600 voyages from 221203311 all passed.

### A second reading of the fixes to reports

Five scripts on real peers. At 23ddf2f four were broken: [half of a replacement](bugs/half-of-a-replacement-was-done-again.md), [a retry across a give-up](bugs/retry-crossed-a-give-up.md),
[a retired author's delete](bugs/delete-is-lost-with-its-rival.md) and [an untold move](bugs/move-at-a-write-off-is-not-told-to-its-author.md). A plain delete held. All five held with the second or third form of the fixes.

| Storms | First seed | Seeds | Failed |
|---|--:|--:|---|
| The first form, with no excuse for an untold move | 640190001 | 2,000 | 2, each an edit of one id that had no report. The checker now [excuses an edit with no text left](changed-checks/reports.md). |
| The second | 640190001 | 2,000 | None |
| The second | 88123401 | 2,500 | 88125394: `exact` though another peer had deleted the anchor. It has no write-off or give-up, passes at 23ddf2f, and looks like the known issue of a shipmate's delete. |
| The third | 317700201 | 2,000 | None |
| The third | 5512001 | 800 | 5512697: a lost edit was called `moved`. Now only an edit that has text left is reported. |
| The last | 5512001 | 2,000 | None |

`two-lost-disks` at 12 kbit/s, which is among the tests, has hardly time to settle. With the seeds 2 to 7 it failed four times at 23ddf2f, and three times with the first form. So any change to the protocol may turn that test.

## Churn at d689277

The frozen check, seeds 682119811 to 682119870 in turn: `thin_churn` passed 30 of 30. `steady_churn` passed 18 of 30, and the rest broke only C4's
[three times](bugs/cleaned-document-takes-over-three-times.md).

## At 4dcb0fb, by another tester

This tester wrote none of the product. Release builds, fresh seeds, a very busy machine. No run was repeated, and every story reached its state.
With the frozen check, **3 of the 30 runs failed, and 4 promises were broken**: S2, S6, T4 and C4. Of the rest, 68 held and 12 are not checked by this. There were 56,939 saved edits.
The four newer stories add F2. No saved edit that a surviving disk had shown was lost, and no marker went early.
Fault 4 did not show, nor did 8 in `lost_cut`. Both are open, and one run each clears nothing. Every failure is the system's, not the judge's, and is a known issue:

- **Fault 6**, in `newcomer`: after 15 minutes in contact, [the newcomer and the ship](bugs/no-proof-of-admission.md) lacked each other's edits.
- **Fault 8**, in `backups_of_three_days`: the three copies [answered 155 reads with old text](bugs/old-disk-passed-for-current.md), unconfirmed, once their four minutes had passed.
  All but 14 came before the ship was let back into contact, and those within about 7 s of that.
- **Fault 10**, in `steady_churn`, which drew its 2 kB document of single letters: at rest, 1,997 bytes of text [took about 7 times that](bugs/cleaned-document-takes-over-three-times.md). All four peers were over three times.
- **Fault 22**, in `no_council`: `di` was never removed, and typed one character just before a returned ship's stranded text. A voter that was out of its reach had deleted the character before it.
  [The edit was kept, and reported as `moved`](bugs/bystander-waits-for-a-claim.md). It stands in the same place among the characters that are left.

The frozen check, `check.py --runs 30 --jobs 8`:

| Seed | Story | Saved edits | Verdict | Broken promises | Faults |
|---|---|--:|---|---|---|
| 785405618 | `preview_drop` | 577 | passed | | |
| 785405619 | `old_disk` | 1,057 | passed | | |
| 785405620 | `empty_disk` | 1,042 | passed | | |
| 785405621 | `retry_on_lost_disk` | 308 | passed | | |
| 785405622 | `one_sector` | 1,162 | passed | | |
| 785405623 | `worse_damage` | 850 | passed | | |
| 785405624 | `lone_voter_damage` | 306 | passed | | |
| 785405625 | `lone_voter_copy` | 988 | passed | | |
| 785405626 | `many_restarts` | 2,711 | passed | | |
| 785405627 | `steady_churn` | 2,050 | **failed** | C4 | 10 |
| 785405628 | `thin_churn` | 2,137 | passed | | |
| 785405629 | `ten_thousand` | 14,343 | passed | | |
| 785405630 | `retirement` | 660 | passed | | |
| 785405631 | `revocation` | 471 | passed | | |
| 785405632 | `lost_council` | 872 | passed | | |
| 785405633 | `policy` | 2,699 | passed | | |
| 785405634 | `each_other` | 2,245 | passed | | |
| 785405635 | `lost_cut` | 1,969 | passed | | |
| 785405636 | `comings_and_goings` | 3,584 | passed | | |
| 785405637 | `comings_and_a_lost_disk` | 5,065 | passed | | |
| 785405638 | `failing_disk` | 583 | passed | | |
| 785405639 | `commands` | 58 | passed | | |
| 785405640 | `storm` | 1,736 | passed | | |
| 785405641 | `removal` | 510 | passed | | |
| 785405642 | `removed_again` | 927 | passed | | |
| 785405643 | `good_standing` | 2,370 | passed | | |
| 785405644 | `handed_in` | 1,079 | passed | | |
| 785405645 | `no_council` | 752 | **failed** | T4 | 22 |
| 785405646 | `half_a_crew` | 879 | passed | | |
| 785405647 | `newcomer` | 2,949 | **failed** | S2, S6 | 6 |

The four newer stories, from `rigs/stories`, with its own judge:

| Seed | Story | Saved edits | Verdict | Broken promises | Faults |
|---|---|--:|---|---|---|
| 370208450 | `imports` | 61 | passed | | |
| 370208451 | `short_contacts` | 211 | passed | | |
| 370208452 | `backups_of_three_days` | 1,973 | **failed** | F2 | 8 |
| 370208453 | `give_up` | 878 | passed | | |

`driftline-promises run driftline --first 1050396200 --seeds 12 --jobs 6`: all 12 passed, with 135,824 saved edits.

| Seed | Saved edits | Verdict |
|---|--:|---|
| 1050396200 | 10,257 | passed |
| 1050396201 | 11,103 | passed |
| 1050396202 | 8,794 | passed |
| 1050396203 | 10,602 | passed |
| 1050396204 | 17,774 | passed |
| 1050396205 | 8,844 | passed |
| 1050396206 | 7,924 | passed |
| 1050396207 | 16,092 | passed |
| 1050396208 | 12,098 | passed |
| 1050396209 | 5,960 | passed |
| 1050396210 | 10,190 | passed |
| 1050396211 | 16,186 | passed |

## At 88f13e35, by another tester

Release builds, on a machine whose load was up to 240 on 32 cores. With the frozen check, **5 of the 30 runs failed, and 5 promises were broken**: S2, S6, T3, T4 and F2. There were 55,827 saved edits, and none was lost.

- `lost_cut`: [all the disks that had some text were lost together](bugs/old-disk-passed-for-current.md).
- `comings_and_goings`: an `exact` edit changed sides on a third laptop, as in [this open bug](bugs/concurrent-edits-change-sides.md). It was not traced further.
- `comings_and_a_lost_disk`: [an emptied laptop was confirmed without its crew's stranded text](bugs/confirmed-without-a-neighbours-stranded-text.md).
- `newcomer`: [the newcomer and the ship](bugs/no-proof-of-admission.md) lacked each other's edits.
- `old_disk`: [a second claim withdrew a member's edits](bugs/needless-claim-killed-what-had-come-home.md).

| Seed | Story | Saved edits | Verdict | Broken promises |
|---|---|--:|---|---|
| 254048803 | `worse_damage` | 595 | passed |  |
| 254048804 | `lone_voter_damage` | 296 | passed |  |
| 254048805 | `lone_voter_copy` | 622 | passed |  |
| 254048806 | `many_restarts` | 4,061 | passed |  |
| 254048807 | `steady_churn` | 2,004 | passed |  |
| 254048808 | `thin_churn` | 1,923 | passed |  |
| 254048809 | `ten_thousand` | 11,298 | passed |  |
| 254048810 | `retirement` | 647 | passed |  |
| 254048811 | `revocation` | 536 | passed |  |
| 254048812 | `lost_council` | 736 | passed |  |
| 254048813 | `policy` | 2,265 | passed |  |
| 254048814 | `each_other` | 2,727 | passed |  |
| 254048815 | `lost_cut` | 2,102 | **failed** | F2 |
| 254048816 | `comings_and_goings` | 3,824 | **failed** | T3 |
| 254048817 | `comings_and_a_lost_disk` | 3,909 | **failed** | F2 |
| 254048818 | `failing_disk` | 1,187 | passed |  |
| 254048819 | `commands` | 271 | passed |  |
| 254048820 | `storm` | 1,258 | passed |  |
| 254048821 | `removal` | 1,269 | passed |  |
| 254048822 | `removed_again` | 2,534 | passed |  |
| 254048823 | `good_standing` | 1,239 | passed |  |
| 254048824 | `handed_in` | 1,050 | passed |  |
| 254048825 | `no_council` | 488 | passed |  |
| 254048826 | `half_a_crew` | 718 | passed |  |
| 254048827 | `newcomer` | 2,420 | **failed** | S2, S6 |
| 254048828 | `preview_drop` | 1,534 | passed |  |
| 254048829 | `old_disk` | 1,314 | **failed** | T4 |
| 254048830 | `empty_disk` | 1,254 | passed |  |
| 254048831 | `retry_on_lost_disk` | 516 | passed |  |
| 254048832 | `one_sector` | 1,230 | passed |  |

The tester also wrote 19 stories of its own, which are not in `rigs/stories`, and judged 90 runs of them with a copy of that judge: **40 failed**. Of these it reported only F3 in `x_olddarker`, which is the bug of `comings_and_a_lost_disk` above.
T4 is by the judge's own word [beside a dead edit](bugs/bystander-waits-for-a-claim.md). The other failures were not traced for this entry, and some may be the stories' own. A script of its own showed that [a wrong clock ends tickets](bugs/wrong-clock-ends-open-tickets.md).

| Story | Runs | Saved edits | Failed seeds, and their broken promises |
|---|--:|--:|---|
| `x_big` | 2 | 1,819 |  |
| `x_expel` | 4 | 8,777 | 9003 M9; 9006 M9; 9009 M9 |
| `x_full` | 3 | 6,508 |  |
| `x_graphs` | 3 | 9,295 | 9010 T4; 9019 T4 |
| `x_harm` | 4 | 10,036 |  |
| `x_jumps` | 7 | 30,766 | 9000 C2, F1, S2, S7, T1; 9003 C2, F1, S2, S7, T1 |
| `x_many` | 4 | 7,210 |  |
| `x_moves` | 3 | 8,270 |  |
| `x_olddark` | 12 | 13,598 | 9007 T4 |
| `x_olddarker` | 12 | 18,853 | 9000 T4; 9001 F3, T4; 9002 F3, T4; 9004 T4; 9005 T4; 9006 T4; 9007 T4; 9008 T4; 9009 T4; 9010 T4; 9011 T4 |
| `x_policy` | 2 | 8,938 | 9007 F11, M4, T4; 9016 M4, T4 |
| `x_roll` | 16 | 5,558 | 9000 F1; 9001 F1; 9003 F1; 9004 F1; 9007 F1; 9008 F1; 9009 F1; 9010 F1; 9012 F1; 9013 F1; 9015 F1 |
| `x_shed` | 2 | 6,060 |  |
| `x_silent` | 4 | 18,306 | 9008 T3; 9011 T4 |
| `x_sites` | 2 | 5,844 | 9017 S7 |
| `x_sleeps` | 3 | 7,828 |  |
| `x_small` | 3 | 5,875 | 9013 S7; 9022 S7 |
| `x_snapshots` | 2 | 7,326 | 9002 F2; 9005 F2 |
| `x_voters` | 2 | 6,399 | 9003 T4 |

## At 70f61a0e, by another tester

This tester wrote none of the product. A release build, fresh seeds, a busy machine. No run was repeated, and every story reached its state.
With the frozen check, **2 of the 30 runs failed, and 2 promises were broken**: T3 and T4. Of the rest, 69 held and 13 were not checked. There were 52,712 saved edits, and none was lost.

- `old_disk`, T4: `tim` was never removed, and two of its edits [were kept, and reported as `moved`](bugs/bystander-waits-for-a-claim.md). One was typed in its restored shipmate's stranded text, which moved.
  The other was typed one character from such text, after a character that the shore had deleted. That is a known issue.
- `comings_and_goings`, T3: a passage of `di`'s had moved in one return, and `tim` typed in it while both were removed again. The crew and the shore then deleted text on both sides of the passage.
  It came home on the other side of text that the shore had typed meanwhile, and `tim`'s edit went along, with a final `exact`. On `di`, which had shown both, that edit and one of `ada`'s changed sides.
  The two were not typed at the same place. It has the shape of [the false `exact` that came with 73b31799](bugs/carrier-says-that-a-follower-stayed.md), which this build had and c78e7bf7 undoes.
  But the record has no claims, so that cause is not proved, and the story broke T3 at 88f13e35 too, before that change. [An unforeseen move](bugs/live-edit-is-passed-by-a-follower.md) is not ruled out.

`newcomer` and `lost_cut` passed, but one run clears nothing. These runs were before c78e7bf7, and say nothing of it.

The frozen check, `check.py --runs 30 --jobs 8`:

| Seed | Story | Saved edits | Verdict | Broken promises |
|---|---|--:|---|---|
| 76878407 | `steady_churn` | 2,093 | passed |  |
| 76878408 | `thin_churn` | 2,132 | passed |  |
| 76878409 | `ten_thousand` | 12,947 | passed |  |
| 76878410 | `retirement` | 810 | passed |  |
| 76878411 | `revocation` | 1,234 | passed |  |
| 76878412 | `lost_council` | 1,303 | passed |  |
| 76878413 | `policy` | 1,094 | passed |  |
| 76878414 | `each_other` | 3,548 | passed |  |
| 76878415 | `lost_cut` | 748 | passed |  |
| 76878416 | `comings_and_goings` | 5,708 | **failed** | T3 |
| 76878417 | `comings_and_a_lost_disk` | 1,956 | passed |  |
| 76878418 | `failing_disk` | 795 | passed |  |
| 76878419 | `commands` | 70 | passed |  |
| 76878420 | `storm` | 2,309 | passed |  |
| 76878421 | `removal` | 542 | passed |  |
| 76878422 | `removed_again` | 1,858 | passed |  |
| 76878423 | `good_standing` | 1,684 | passed |  |
| 76878424 | `handed_in` | 1,212 | passed |  |
| 76878425 | `no_council` | 511 | passed |  |
| 76878426 | `half_a_crew` | 876 | passed |  |
| 76878427 | `newcomer` | 407 | passed |  |
| 76878428 | `preview_drop` | 839 | passed |  |
| 76878429 | `old_disk` | 959 | **failed** | T4 |
| 76878430 | `empty_disk` | 1,069 | passed |  |
| 76878431 | `retry_on_lost_disk` | 208 | passed |  |
| 76878432 | `one_sector` | 1,241 | passed |  |
| 76878433 | `worse_damage` | 1,245 | passed |  |
| 76878434 | `lone_voter_damage` | 309 | passed |  |
| 76878435 | `lone_voter_copy` | 422 | passed |  |
| 76878436 | `many_restarts` | 2,583 | passed |  |

## At c78e7bf7, by another tester

This tester wrote none of the product. A release build, fresh seeds, a busy machine. No run was repeated.
With the frozen check, **all 30 runs passed**. Every story reached its state, and no promise was broken: in the first 29 to end, 72 held and 12 were not checked. There were 57,860 saved edits, and none was lost.

- `many_restarts` ended last, and was slow. After eight minutes it had made about 1,430 of its 2,000 starts. At 70f61a0e the whole story took 318 s. A fuzzer ran beside it, but the cause was not traced.

`old_disk` and `comings_and_goings` passed, but one run clears nothing. [The known issue behind T4](bugs/bystander-waits-for-a-claim.md) remains, and this does not show that the cause of the T3 at 70f61a0e is gone.

The frozen check, `check.py --runs 30 --jobs 10`:

| Seed | Story | Saved edits | Verdict | Broken promises |
|---|---|--:|---|---|
| 922176536 | `comings_and_goings` | 1,809 | passed |  |
| 922176537 | `comings_and_a_lost_disk` | 3,617 | passed |  |
| 922176538 | `failing_disk` | 482 | passed |  |
| 922176539 | `commands` | 70 | passed |  |
| 922176540 | `storm` | 1,127 | passed |  |
| 922176541 | `removal` | 1,257 | passed |  |
| 922176542 | `removed_again` | 881 | passed |  |
| 922176543 | `good_standing` | 2,891 | passed |  |
| 922176544 | `handed_in` | 1,112 | passed |  |
| 922176545 | `no_council` | 1,254 | passed |  |
| 922176546 | `half_a_crew` | 360 | passed |  |
| 922176547 | `newcomer` | 108 | passed |  |
| 922176548 | `preview_drop` | 605 | passed |  |
| 922176549 | `old_disk` | 1,372 | passed |  |
| 922176550 | `empty_disk` | 620 | passed |  |
| 922176551 | `retry_on_lost_disk` | 270 | passed |  |
| 922176552 | `one_sector` | 1,307 | passed |  |
| 922176553 | `worse_damage` | 631 | passed |  |
| 922176554 | `lone_voter_damage` | 331 | passed |  |
| 922176555 | `lone_voter_copy` | 968 | passed |  |
| 922176556 | `many_restarts` | 3,310 | passed |  |
| 922176557 | `steady_churn` | 2,123 | passed |  |
| 922176558 | `thin_churn` | 2,205 | passed |  |
| 922176559 | `ten_thousand` | 23,331 | passed |  |
| 922176560 | `retirement` | 664 | passed |  |
| 922176561 | `revocation` | 361 | passed |  |
| 922176562 | `lost_council` | 1,154 | passed |  |
| 922176563 | `policy` | 1,093 | passed |  |
| 922176564 | `each_other` | 1,374 | passed |  |
| 922176565 | `lost_cut` | 1,173 | passed |  |

## At 14b8a757, by another tester

This tester wrote none of the product. Release builds and fresh seeds, on a machine whose load was 200 to 350 on 32 cores, and whose disk was so busy that a start or a clean stop took up to 9 s, or three minutes of a peer's clock.
With the frozen check, **28 of the 30 runs passed, one broke F2, and one has no verdict**. 71 promises held and 12 were not checked. There were 77,078 saved edits, and none that a surviving disk had was lost.

- `lost_cut`, F2: [all the disks that had some text were lost together](bugs/old-disk-passed-for-current.md). The newer judge calls all 109 breaches `only-lost-disks-had-it`.
- `many_restarts` met the check's limit of half an hour after 1,423 of its 2,000 starts. 1,643 s of that were starts and clean stops. To trace it, the seed was run once more with its folders in memory, and passed in 225 s. So it was the disk, and that run does not replace this one.

The frozen check, `check.py --runs 30 --jobs 8`:

| Seed | Story | Saved edits | Verdict | Broken promises |
|---|---|--:|---|---|
| 67421106 | `half_a_crew` | 938 | passed |  |
| 67421107 | `newcomer` | 115 | passed |  |
| 67421108 | `preview_drop` | 1,726 | passed |  |
| 67421109 | `old_disk` | 1,290 | passed |  |
| 67421110 | `empty_disk` | 1,605 | passed |  |
| 67421111 | `retry_on_lost_disk` | 296 | passed |  |
| 67421112 | `one_sector` | 2,379 | passed |  |
| 67421113 | `worse_damage` | 845 | passed |  |
| 67421114 | `lone_voter_damage` | 271 | passed |  |
| 67421115 | `lone_voter_copy` | 875 | passed |  |
| 67421116 | `many_restarts` |  | **no verdict** |  |
| 67421117 | `steady_churn` | 2,025 | passed |  |
| 67421118 | `thin_churn` | 1,812 | passed |  |
| 67421119 | `ten_thousand` | 35,775 | passed |  |
| 67421120 | `retirement` | 1,070 | passed |  |
| 67421121 | `revocation` | 477 | passed |  |
| 67421122 | `lost_council` | 743 | passed |  |
| 67421123 | `policy` | 1,221 | passed |  |
| 67421124 | `each_other` | 2,534 | passed |  |
| 67421125 | `lost_cut` | 1,026 | **failed** | F2 |
| 67421126 | `comings_and_goings` | 5,319 | passed |  |
| 67421127 | `comings_and_a_lost_disk` | 5,332 | passed |  |
| 67421128 | `failing_disk` | 1,165 | passed |  |
| 67421129 | `commands` | 176 | passed |  |
| 67421130 | `storm` | 2,417 | passed |  |
| 67421131 | `removal` | 1,465 | passed |  |
| 67421132 | `removed_again` | 833 | passed |  |
| 67421133 | `good_standing` | 2,074 | passed |  |
| 67421134 | `handed_in` | 829 | passed |  |
| 67421135 | `no_council` | 445 | passed |  |

The seed that broke T3 at 70f61a0e was run six times. None broke T3, but a seed does not fix the timing, so that does not prove the cause gone. One broke T4: five edits of `cy`, a voter that was never removed, were reported.
They were live at first, and were typed while one shipmate handed the ship's text in and another was about to return. That fits [a second claim](bugs/needless-claim-killed-what-had-come-home.md), but the record has no claims. The last row is the run in memory.

| Seed | Story | Saved edits | Verdict | Broken promises |
|---|---|--:|---|---|
| 76878416 | `comings_and_goings` | 4,734 | passed |  |
| 76878416 | `comings_and_goings` | 5,548 | passed |  |
| 76878416 | `comings_and_goings` | 5,025 | passed |  |
| 76878416 | `comings_and_goings` | 5,488 | **failed** | T4 |
| 76878416 | `comings_and_goings` | 4,400 | passed |  |
| 76878416 | `comings_and_goings` | 5,387 | passed |  |
| 67421116 | `many_restarts` | 2,423 | passed |  |

The four newer stories, with their folders in memory. `backups_of_three_days` [breaks F2 in every run](bugs/old-disk-passed-for-current.md).

| Seed | Story | Saved edits | Verdict | Broken promises |
|---|---|--:|---|---|
| 427049239 | `give_up` | 1,863 | passed |  |
| 427049240 | `imports` | 58 | passed |  |
| 427049241 | `short_contacts` | 163 | passed |  |
| 427049242 | `backups_of_three_days` | 2,787 | **failed** | F2 |

`driftline-promises`, on the 40 seeds from 715610231: **8 of 42 runs failed**, and no saved edit was lost. The busy disk was too slow for all, so the last 18 seeds ran with their folders in memory.
Two seeds ran in both ways. The run on disk was then ended, with four more of those seeds under way, which have no verdict there.

- `crowd-shuts-nobody-out`, three times: [a new client had no answer in 8 s](bugs/crowd-holds-up-a-busy-peer.md). The server gave way to the engine after each stranger that it evicted, and each such turn could cost a commit.
- `reports-true`, three times: [an edit that kept its place is `moved`](bugs/moved-with-an-anchor-from-its-first-issue.md). All seven edits that were looked at were typed at the very start of their document.
- `one-order`, three times. In 715610237 and 715610238, [members' unreported edits at one place changed sides](bugs/members-edits-change-sides-in-old-copies.md) while the council was silent.
  In 715610235 no two live characters were seen to, and the circle runs [through deleted ones](bugs/bystander-waits-for-a-claim.md).
- `between-neighbours`, 715610235: a `moved` edit whose anchor was deleted landed some 45 characters beyond its right neighbour, which was live. It followed a moved passage, as it should: [the judge looked too near](bugs/judge-missed-a-distant-anchor.md).
- `comes-back`, twice: peers were not at rest after 90 s. In 715610237 no checkpoint came for 60 minutes, the last 27 with every disk working and the typing ending. It looks like [the starved council](bugs/starved-voter-stalls-a-council-of-two.md), which is not proved.
  An idle council of five still decided with syncs of 0.5 to 10 s, in about 80 times a sync, and took 34 minutes with syncs of 15 s.

On disk:

| Seed | Saved edits | Verdict | Broken |
|---|--:|---|---|
| 715610231 | 7,619 | passed |  |
| 715610232 | 10,751 | passed |  |
| 715610233 | 8,809 | passed |  |
| 715610234 | 6,784 | passed |  |
| 715610235 | 8,623 | **failed** | `between-neighbours`, `comes-back`, `one-order` |
| 715610236 | 6,667 | passed |  |
| 715610237 | 11,280 | **failed** | `comes-back`, `one-order` |
| 715610238 | 6,860 | **failed** | `one-order`, `reports-true` |
| 715610239 | 8,099 | passed |  |
| 715610240 | 7,751 | passed |  |
| 715610241 | 6,049 | passed |  |
| 715610242 | 7,489 | passed |  |
| 715610243 | 10,624 | passed |  |
| 715610244 | 5,633 | passed |  |
| 715610245 | 6,008 | passed |  |
| 715610246 | 5,910 | passed |  |
| 715610247 | 7,167 | passed |  |
| 715610248 | 10,079 | passed |  |
| 715610249 | 5,921 | **failed** | `crowd-shuts-nobody-out` |
| 715610250 | 6,309 | **failed** | `reports-true` |
| 715610251 | 6,315 | **failed** | `crowd-shuts-nobody-out` |
| 715610252 | 6,303 | passed |  |
| 715610253 | 5,174 | **failed** | `crowd-shuts-nobody-out` |
| 715610254 | 5,248 | passed |  |

In memory:

| Seed | Saved edits | Verdict | Broken |
|---|--:|---|---|
| 715610253 | 7,930 | passed |  |
| 715610254 | 5,613 | passed |  |
| 715610255 | 7,694 | passed |  |
| 715610256 | 9,128 | passed |  |
| 715610257 | 9,158 | passed |  |
| 715610258 | 6,036 | passed |  |
| 715610259 | 8,033 | passed |  |
| 715610260 | 8,335 | passed |  |
| 715610261 | 8,527 | passed |  |
| 715610262 | 5,981 | passed |  |
| 715610263 | 8,829 | passed |  |
| 715610264 | 13,566 | passed |  |
| 715610265 | 5,474 | passed |  |
| 715610266 | 6,596 | passed |  |
| 715610267 | 13,034 | passed |  |
| 715610268 | 12,556 | **failed** | `reports-true` |
| 715610269 | 10,958 | passed |  |
| 715610270 | 6,300 | passed |  |

To tell the disk from the program, three failed seeds were run once more in memory. Their failures above stand.

| Seed | Saved edits | Verdict | Broken |
|---|--:|---|---|
| 715610235 | 8,745 | passed |  |
| 715610237 | 10,217 | passed |  |
| 715610238 | 5,723 | passed |  |

The tester also ran 21 stories that are not in `rigs/stories`, 15 of them new, with a copy of that judge: **33 of 75 runs failed**. No peer panicked, and no run broke S1, S3, T1 or T2.

- Known issues: T4 is [beside a dead edit](bugs/bystander-waits-for-a-claim.md), by the judge's word. T3 in `x_snapshots` and `y_typing` is [two passages at one place](bugs/concurrent-edits-change-sides.md). R5 in `y_shipcouncil` looks like a needless `moved`.
- `y_wreck`: a damaged laptop, while unconfirmed, showed [two `exact` passages in the wrong order](bugs/guessed-old-copy-swaps-passages.md) for nine minutes, and another answered without text that it had shown. Both had reported a loss by the end.
- `y_writeoff` empties all three voters, with a cut that only they had. Its F2, F4, M5, M7 and R4 come of what went with those disks, and of the restoration that followed.
- F2 in `x_snapshots` and `y_empty`: only the lost disk, and a laptop that had been out of reach, had that text.
- `y_fds` leaves a peer 12 to 26 file descriptors. It then answers reads and `status` with 503, and goes on by itself afterwards.
- The judge's or the story's own: S7 in a fleet whose members are all at one site, F1 for a spare that `x_roll` leaves off, M4 for removals a whole window apart, and M8 and M9 counted from an earlier removal. `x_expel` 2414 ended in an error of the judge.

| Story | Runs | Saved edits | Failed seeds, and their broken promises |
|---|--:|--:|---|
| `x_expel` | 3 | 6,794 | 2408 M8, M9; 2414 no verdict |
| `x_jumps` | 3 | 11,872 |  |
| `x_policy` | 3 | 13,853 | 2417 M4 |
| `x_roll` | 3 | 351 | 2401 F1; 2407 F1; 2413 F1 |
| `x_small` | 3 | 7,285 | 2409 S7 |
| `x_snapshots` | 3 | 8,298 | 2404 F2, T3 |
| `y_all` | 3 | 15,989 | 1106 T4 |
| `y_chain` | 3 | 7,192 | 1103 T4; 1114 T4 |
| `y_crash` | 3 | 16,453 |  |
| `y_empty` | 3 | 8,575 | 1130 F2 |
| `y_fds` | 6 | 27,998 | 4001 S6, W4; 4005 S6, W4; 4009 S6, W4; 4013 S6, W4; 4017 S6, W4 |
| `y_join` | 3 | 9,419 |  |
| `y_names` | 3 | 19,671 |  |
| `y_oneway` | 3 | 9,675 |  |
| `y_restore` | 3 | 6,153 | 1123 T4 |
| `y_retire` | 3 | 7,127 |  |
| `y_shipcouncil` | 6 | 24,432 | 4003 S7; 4007 S7; 4011 R5, S7; 4015 S7; 4019 S7; 4023 S7 |
| `y_tiny` | 3 | 5,403 |  |
| `y_typing` | 6 | 12,154 | 4010 T3 |
| `y_wreck` | 3 | 4,837 | 1116 T3; 1127 F2 |
| `y_writeoff` | 6 | 12,649 | 4000 F2, F4, M5, M7, R4; 4004 F2, F4, M5, M7, R4; 4008 F2, R4; 4012 F2, M7; 4016 F2; 4020 F2, M7 |

24 runs of random administration (tickets, joins, removals, retirements, revocations, renames, voters and lost data, with laptops off) all passed a checker of the tester's own.
Of 116 ways to delete, empty, halve or put back one or more files of `data/`, six lost text in silence. Each took a log and its copy together, emptied or old. In two of them later commits were kept, so [the gap could be seen](bugs/emptied-log-passed-for-a-new-one.md).

## At d922c34d, after the last fixes

This tester wrote none of the product. Release builds and fresh seeds, under a load of 100 to 170 on 32 cores when it was looked at. **The peers' folders were in memory**, where a sync takes no time unless the check slows it,
so these runs say little about a busy disk. No run was repeated, and the four newer stories were not run.

With the frozen check, **all 30 runs passed**, and every story reached its state. There were 53,536 saved edits. 72 promises held, and 12 are not checked by this: C5, C6, P1 to P3, and N1 to N7.
One clean run of each story clears no open bug: `lost_cut`, for one, breaks F2 only in some runs.

The frozen check, `check.py --runs 30 --jobs 8`:

| Seed | Story | Saved edits | Verdict | Broken promises |
|---|---|--:|---|---|
| 301620222 | `one_sector` | 1,216 | passed |  |
| 301620223 | `worse_damage` | 1,948 | passed |  |
| 301620224 | `lone_voter_damage` | 787 | passed |  |
| 301620225 | `lone_voter_copy` | 608 | passed |  |
| 301620226 | `many_restarts` | 2,475 | passed |  |
| 301620227 | `steady_churn` | 2,100 | passed |  |
| 301620228 | `thin_churn` | 2,204 | passed |  |
| 301620229 | `ten_thousand` | 14,878 | passed |  |
| 301620230 | `retirement` | 632 | passed |  |
| 301620231 | `revocation` | 598 | passed |  |
| 301620232 | `lost_council` | 1,260 | passed |  |
| 301620233 | `policy` | 1,092 | passed |  |
| 301620234 | `each_other` | 2,165 | passed |  |
| 301620235 | `lost_cut` | 1,125 | passed |  |
| 301620236 | `comings_and_goings` | 2,808 | passed |  |
| 301620237 | `comings_and_a_lost_disk` | 4,084 | passed |  |
| 301620238 | `failing_disk` | 1,260 | passed |  |
| 301620239 | `commands` | 64 | passed |  |
| 301620240 | `storm` | 2,367 | passed |  |
| 301620241 | `removal` | 789 | passed |  |
| 301620242 | `removed_again` | 2,874 | passed |  |
| 301620243 | `good_standing` | 950 | passed |  |
| 301620244 | `handed_in` | 1,362 | passed |  |
| 301620245 | `no_council` | 1,157 | passed |  |
| 301620246 | `half_a_crew` | 345 | passed |  |
| 301620247 | `newcomer` | 39 | passed |  |
| 301620248 | `preview_drop` | 857 | passed |  |
| 301620249 | `old_disk` | 827 | passed |  |
| 301620250 | `empty_disk` | 555 | passed |  |
| 301620251 | `retry_on_lost_disk` | 110 | passed |  |

`driftline-promises`, on the 40 seeds from 597548271: **1 of 40 runs failed**, and no saved edit was lost, of 514,880.

- `one-order` (T3), 597548301: with the council away during a return, the members `north0` and `north1` typed at the start of a document, while apart. `north0`, unconfirmed and holding stranded text, showed the other's edit and its passage
  ahead of its own. Peers that got its edit later showed that first. Neither edit was reported, and all ended with one text. That fits [members' edits that change sides in old copies](bugs/members-edits-change-sides-in-old-copies.md),
  though here an author saw the first order. The record has no claims, so the cause is an inference.

| Seed | Saved edits | Verdict | Broken |
|---|--:|---|---|
| 597548271 | 10,793 | passed |  |
| 597548272 | 11,823 | passed |  |
| 597548273 | 8,157 | passed |  |
| 597548274 | 7,526 | passed |  |
| 597548275 | 16,761 | passed |  |
| 597548276 | 12,711 | passed |  |
| 597548277 | 13,067 | passed |  |
| 597548278 | 9,130 | passed |  |
| 597548279 | 16,197 | passed |  |
| 597548280 | 15,660 | passed |  |
| 597548281 | 9,774 | passed |  |
| 597548282 | 9,921 | passed |  |
| 597548283 | 21,728 | passed |  |
| 597548284 | 14,259 | passed |  |
| 597548285 | 12,861 | passed |  |
| 597548286 | 10,900 | passed |  |
| 597548287 | 16,464 | passed |  |
| 597548288 | 11,348 | passed |  |
| 597548289 | 12,820 | passed |  |
| 597548290 | 17,748 | passed |  |
| 597548291 | 15,538 | passed |  |
| 597548292 | 16,076 | passed |  |
| 597548293 | 13,606 | passed |  |
| 597548294 | 10,606 | passed |  |
| 597548295 | 21,576 | passed |  |
| 597548296 | 9,717 | passed |  |
| 597548297 | 19,611 | passed |  |
| 597548298 | 6,679 | passed |  |
| 597548299 | 11,929 | passed |  |
| 597548300 | 7,597 | passed |  |
| 597548301 | 10,899 | **failed** | `one-order` |
| 597548302 | 6,859 | passed |  |
| 597548303 | 13,492 | passed |  |
| 597548304 | 10,486 | passed |  |
| 597548305 | 11,944 | passed |  |
| 597548306 | 6,660 | passed |  |
| 597548307 | 24,766 | passed |  |
| 597548308 | 11,872 | passed |  |
| 597548309 | 13,120 | passed |  |
| 597548310 | 12,199 | passed |  |

## Since the first release, by another reader

This reader wrote none of the product, [brought the list up to date](changed-checks/promises.md), and added five stories: `renames`, `crossed_renames`, `corrections`, `retries_by_run` and `mirrored`.
Development builds and fresh seeds, with the folders in memory, under a load of 20 to 215 on 32 cores. No run was repeated.

| Commit | Seeds | Stories | Runs | Saved edits | Failed |
|---|---|---|--:|--:|---|
| d03eb874 | from 174239653 | Three of the new | 6 | 2,010 | None |
| d03eb874 | from 334387432 | All but `mirrored` | 38 | 52,199 | `backups_of_three_days` (1), `commands` (2), `imports` and `corrections` (3) |
| Before 52f51462 | from 356718149 | `corrections` | 3 | 2,198 | None |
| 3e92689e | from 739518845 | All | 39 | 55,462 | `backups_of_three_days` (1), `imports` and `corrections` (3) |
| fdbc13e0 | from 161613125 | The new, `commands`, `imports` | 14 | 4,295 | `commands` twice (4), `imports` 161613131 (5) |
| 753dc47e | from 576956826 | `imports`, `corrections` | 18 | 5,188 | `imports` 576956833 (6) |
| 7e784456 | around 304145635 | All, cut short for a newer build | 5 | 3,240 | None |
| 180cf18d | from 329853032 | All, cut short to free the machine | 25 | 38,683 | `steady_churn` (7), `lost_cut` 329853055 (8) |
| **baa77075**, after the last fixes | from 721733877 | All | 39 | 56,909 | `backups_of_three_days` 721733912 (1), `steady_churn` 721733900 (7), `no_council` 721733888 (9) |

1. F2, as in every run before: [copies that reach only each other answer with old text](bugs/old-disk-passed-for-current.md), unconfirmed.
2. The story made two names that are now refused.
3. These builds had no conflicts yet, which both stories need.
4. The story's new claim expected other words in the lock's refusal.
5. **A fault.** An import at sea replaced every row up to the document's end. The shore's four words landed behind them, run together, with no conflict. Its author had found that too, and 085099fd mends it.
6. A row that the file added below a changed one came before the colleague's new row, where the manual said "theirs, then yours". Nothing was lost, and `import` named the place.
   To put it second takes a guess at which of the two lines is the correction, so the manual and the story were changed, and `import` was not.
7. C4: [a cleaned document takes over three times its text](bugs/cleaned-document-takes-over-three-times.md).
8. F2: confirmed texts lacked what only the lost disks had had.
9. T4, by its admitted exception: two edits of a member in good standing, beside a removed ship's, were reported as `moved`.

**At baa77075, 79 promises held, and F2, C4 and T4 were broken.** Every story reached its state. C5, C6, F14, P1 to P3, N1 to N5 and N7 were not checked.

Two runs by the author of the reports, at f599a43b, failed too. In `newcomer` 7, two peers that had come to rest each said for a moment that one document was still to come from the other, which breaks W1, F1 and M10.
Their texts were equal. That [was seen once before](runs-of-the-stories-for-crews.md), and is not traced. `steady_churn` 17 broke C4, [as known](bugs/cleaned-document-takes-over-three-times.md).

## After the change to one owner

By a reader who had written none of the product. A development build of adb94106, with the folders in memory, four jobs, and a load of 45 to 95 on 32 cores. No run was repeated.
The list still has each of the brief's five promises (S1 and S2, T1, C1 and M1, R2, C2 and C3), and no line needed rewording.

From seed 800272725, each story once: 54,915 saved edits, and **35 of 39 stories held**. Every story reached its state. The same three promises were broken as before, each in a known way.

| Story and seed | Broken | Cause |
|---|---|---|
| `backups_of_three_days` 800272736 | F2 | (1) above |
| `lost_cut` 800272732 | F2 | (8): the judge found all that was lacking to have been only on the lost disks. |
| `steady_churn` 800272763 | C4 | (7): 15,721 bytes for 2,019 of text |
| `no_council` 800272751 | T4 | (9): three edits beside a dead one were reported as `moved`. |

`newcomer` held. Its earlier failure now has [a likely cause](bugs/new-link-is-said-to-owe-a-document.md).

## After folders, metered links, segments and the log's thread

By a reader who wrote none of the product. The list gained twelve lines, and the rig thirteen stories. Release builds, on 32 cores under a load of 60 to 310.

| Commit | Seeds | Stories | Runs | Failed |
|---|---|---|--:|---|
| d8b544b4 | from 5694678 | The earlier 41, with all five jobs on about one core: 66,463 saved edits | 41 | `lost_cut` (F2), `backups_of_three_days` (F2, and its restoration never ended), `each_other` and `comings_and_goings` (T3), `removal` and `no_council` (T4) |
| d8b544b4 | 627578767, 756386304 | `backups_of_three_days`, with a core each | 2 | Both, by F2 alone |
| d8b544b4 | from 213497682, and 918104086 | The new ones | 13 | `camps_and_a_write_off` (T4). `early_reader`, `folder_added_at_sea` and `paused_on_bad_disks`, by [the audit's faults](audits.md#segments-the-archive-folders-metered-links-early-readers-returns-and-syncs). |
| d8b544b4 | from 409159243 | `upgrade` | 8 | Three, all starved: 409159243 (T3, T4), 409159250 (T4), and 409159246 (T4, S2 and S6 by edits that were late, and it never reached its last state) |
| c4329efd, with the planted bugs asleep | from 566888360, 606822890 and 144072822 | `upgrade` four times, and `early_reader` twice | 6 | None |

**Is the product wrong, or the promise?** All four stay breaches in the list.

| Line | Verdict |
|---|---|
| F2, in `lost_cut` | The promise. No surviving disk had the text, so no program could catch up with it. |
| F2, in `backups_of_three_days` | The product, by choice. "Catches up before it answers" and "reading needs no link" cannot both hold while only copies are in reach. It waits four minutes, and then answers as unconfirmed. |
| T4 | The promise, as the design stands: the brief does not make it, and the manual admits the exception. But it is no rare corner. In the starved `removal`, the council seemed silent, and 164 edits of four members were issued again. |
| C4 | The promise. The README no longer makes it, and [no packing gets there](bugs/cleaned-document-takes-over-three-times.md). It held this time, in one run of each story. |
| T3 | The promise, in the two ordinary stories: only a shipmate saw two concurrent inserts turn, and it said so. [The product](bugs/shipmate-shows-a-passing-order.md), in `upgrade`. |

**`make cases`, at d8b544b4.** Of 310 that ended, 278 held at once, and 5 were broken as expected.

| The rest | |
|---|---|
| 3 broken | [Large pastes](bugs/large-pastes-fill-the-disk-again.md), [a return to many documents](bugs/reports-of-many-documents-stop-the-peer.md) in two runs of three, and [a table, by 0.1%](bugs/cleaned-document-takes-over-three-times.md). |
| 2 timed out | Both `half_a_backlog` cases, after 15 minutes. That is not traced, and may be a fault. |
| 1 out of date | `snapshot_with_memory`, which is ported, and holds. |
| 5 lacked a program | The four that need `rsync` then held. `wide_table_is_cut_off_on_paper` was not run again. |
| 16 not run | They need `make liar`. |

`thin-surge` was stopped after half an hour. The nine cases of `make test-drive` held.

**At 988ee398, after the last fixes but b14c8964,** from seed 8532663: every story once, and `upgrade` four times. `many_restarts` was stopped to free the machine.
51 of the other 57 runs held. None of 83,544 saved edits was doubled, or lost while a disk had it.

| Broken | In |
|---|---|
| F2 | `backups_of_three_days` |
| T4 | `no_council`, `camps_and_a_write_off`, and `upgrade` 8532669 |
| D1 | `folder_added_at_sea`. It also broke A5, where [the judge was wrong](changed-checks/since-folders-were-audited.md#made-by-this-reader). |
| L2 | `paused_on_bad_disks`, by its empty disk. The pause now outlasts the restart. |

**At f3032c91, the final build,** by another reader: `upgrade` from d614c6e3, eight runs from seed 290670445, with release builds and four jobs on six cores. All held, with 25,844 saved edits.
No other story was run on this build.

**At b400a554,** from seed 177125169, by a reader who wrote none of the product: every story once, with a release build and three jobs, under a load of 60 to 110 on 32 cores.
48 of the 54 held. No saved edit was doubled, or lost while a disk had it.

| Broken | In | Whose fault |
|---|---|---|
| F2 | `lost_cut`, `backups_of_three_days` | As above |
| T4 | `camps_and_a_write_off` | As above |
| R5 | The same run | [The judge's](bugs/provisional-report-gives-another-reason.md) |
| D1, L2 | `folder_added_at_sea`, `paused_on_bad_disks` | The product's, and filed before |
| L3 | `silent_site` | [Probably the rig's](bugs/usage-counts-three-percent-too-much.md) |

**At 799f2bb8,** from seed 300035766, by a reader who wrote none of the product: every story once, with a release build and six jobs, with the folders in memory, under a load of 45 to 110 on 32 cores.
50 of the 54 held. None of 83,930 saved edits was doubled, or lost while a disk had it. `folder_added_at_sea` and `paused_on_bad_disks` now hold.

| Broken | In | Whose fault |
|---|---|---|
| F2 | `lost_cut`, `backups_of_three_days` | As above |
| T4 | `camps_and_a_write_off` | As above |
| L3 | `silent_site` 300035787 | [Not known. Our first guess was wrong.](bugs/usage-counts-three-percent-too-much.md) |

**At 3bc69b57, the final build,** from seed 841493955, in the same way, with seven jobs and a load of 40 to 125.
45 of the 54 held. None of 76,936 saved edits was doubled, or lost from a text while a disk had it.

| Broken | In | Whose fault |
|---|---|---|
| F2 | `backups_of_three_days` | As above |
| T3 | `comings_and_goings` | Edits changed sides on a bystander, and were reported `exact`. It looks like the known breach, and was not traced. |
| T4 | `camps_and_a_write_off`, `removed_again`, `no_council` | As above |
| C4 | `steady_churn` | As above |
| D5 | `restores` | [New, and not traced](bugs/history-lacks-three-own-lines.md) |
| R5; A9 and W4 | `give_up`; `commands` | [The rig's, by reading](bugs/two-stories-blame-a-sound-peer.md) |

**At 577d7293,** from seed 757248626: every story once, with a debug build and four jobs, under a load of 100 to 195 on 32 cores.
50 of the 54 held, with 76,605 saved edits.

| Broken | In | Whose fault |
|---|---|---|
| T3 | `comings_and_a_lost_disk` | Two edits changed sides on a bystander, and were reported `exact`. Not traced. |
| T4 | `camps_and_a_write_off`, `no_council`, `old_disk` | As above. [Some of it is a clash of promises.](promises-that-clash.md) |

## At 5d386a62, with the new features

By a reader who wrote none of the product. Release builds, with the folders in memory, under a load of 115 to 270 on 32 cores. No saved edit or file was doubled. One fault kept edits from a laptop for good: see the last row.

| What | From seed | Runs | Broken |
|---|---|--:|---|
| The 54 earlier stories, with 73,490 saved edits | 362841669 | 54 | T4, in `camps_and_a_write_off` and `no_council`, as above |
| `upgrade` from 1018d544, with 46,852 | 549354500 | 12 | None |
| The same at `--scale 100`, to starve it | 549354500 | 2 | T4 in 549354501, by 26 edits. The one that was read was typed ashore while the ship was coming home. |
| `upgrade_at_work` from 1018d544 | 668481707, 324689283 | 10 | None |
| `files_in_a_storm` | | 8 | None. Only the last run renamed folders. |
| `files_replaced_apart`, `files_on_request` | | 3, 2 | None |
| `by_parcel` | | 2 | B5 in 710277458: [a shipmate's request is left out](bugs/a-pack-leaves-out-a-shipmates-fetch.md) |
| `removed_by_parcel` | | 7 | B4 in all: [more than three exchanges](bugs/a-camp-that-types-needs-more-exchanges.md). T4 in four, on the laptop that brings the edits home. |
| `parcels_and_lost_disks`, `protected_manual` | | 5 each | None |
| `people_aboard` | | 5 | R3 in the first, by the story's own fault: it did not write down the ids of people's edits. |
| `parcel_beside_a_sleeper` | 983537501, 41819068 | 8 | S2 and T1 in seven, and S4 in 41819069: a laptop that sleeps while its shipmate unpacks never gets those edits. The fuzzer found that first, and the other stories of parcels had missed it. |

The list gains 17 promises, J1 to J7, B1 to B5 and U1 to U5, and these nine stories. To see that they can fail, one copy of them deleted every copy of a file, expected other bytes, let the cadet write, kept the cook, and took the protection away. Each was caught.

In the four runs with files that were read for it, no peer's resident peak passed 41 MiB, with some 220 files or one of 24 MiB. A file of 6 MiB took 1.07 and 1.09 times its size on a metered ship's link, for two laptops and through a kill.

**Not tried:** a power cut or a full disk with attachments or parcels, previews, emptying the trash of files, people's sockets, and the port that `lan on` opens.

## At b5f3b795

By a reader who wrote none of the product. Release builds, with the folders in memory, under a load of 60 to 170 on 32 cores. No saved edit or file was found lost or doubled. The highest resident peak of a peer, read every 2 s, was 93 MiB.

| What | From seed | Runs | Saved edits | Failed |
|---|---|--:|--:|--:|
| Seven stories of old and lost disks, `parcel_beside_a_sleeper`, `files_in_a_storm` and `old_streams`, twice each | 502031438 | 20 | 20,878 | 1 |
| Every story once, but `many_restarts`, which was stopped at a deadline | 249674657 | 62 | 93,699 | 7 |
| `upgrade` and `upgrade_at_work` from 1018d544 | 290943017 | 6 | 12,068 | 0 |
| The same from 5d386a62 | 169061269 | 6 | 3,719 | 3 |
| A copy of `upgrade` for one wire format, from 5d386a62 | 950809630 | 4 | 15,307 | 0 |

| Broken | In | Whose fault |
|---|---|---|
| F2 | `backups_of_three_days` 502031441 | [New](bugs/old-disks-answer-while-a-sound-ship-feeds-them.md) |
| F2 | `worse_damage` 249674683 | [New](bugs/a-wrecked-laptop-answers-before-its-shipmate-has-helped.md) |
| T3 | `comings_and_goings` 249674696 | Edits changed sides on a bystander, and were reported `exact`, as at 3bc69b57. Not traced. |
| W1 | `each_other` 249674694 | One peer lost contact during the last look, with no cut, as it had three seconds before. The waits said so truly. Why it lost contact is not traced. |
| T4 | `no_council`, `good_standing` (185 times), `camps_and_a_write_off`, `removed_by_parcel` | As above |
| B4 | `removed_by_parcel` | As above |
| Not set up, with C1, F3, S7 and in two W3 | `upgrade` from 5d386a62, all three | The story does not fit. It demands that the two programs refuse each other, and records them as cut off, while these two talk. |

The copy, which is not kept, records no such cut and leaves out the demands that versions be named. It demands delivery between the old and the new instead.

## At dc5297b0

Every story once, from seed 259269905, with a release build under a load of 15 to 55 on 32 cores: 63 runs and 97,562 saved edits. Four failed, and none lost or doubled an edit.

| Broken | In | Whose fault |
|---|---|---|
| T4 | `camps_and_a_write_off` (101 times), `no_council`, `removed_by_parcel` | [Known](bugs/bystander-waits-for-a-claim.md) |
| B4 | `removed_by_parcel` | [Known](bugs/a-camp-that-types-needs-more-exchanges.md) |
| W1 | `lost_cut` 259269910 | [The story's](changed-checks/since-03fe1e42.md): it looked while the third voter was being seated. |
