# Runs of the stories

[`rigs/stories`](../docs/promises.md#the-stories) holds real peers under load and faults against [84 promises](../rigs/stories/PROMISES.md).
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
