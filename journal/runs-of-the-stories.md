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
