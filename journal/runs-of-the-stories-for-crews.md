# Runs of the stories about crews

All with the frozen check, four at a time, on a machine that was busy with other tests. The stories of a row took its seeds in turn.

| Code | Seeds | Story | Runs | Failed | Broken |
|---|---|---|--:|--:|---|
| 9b56c23 | from 152265069 | `half_a_crew`, `good_standing`, `handed_in` | 9 | 0 | |
| | from 152265069 and 401642045 | `no_council` | 19 | 16 | T4 in 15. W1 in 401642051: one status at rest named a document still to come. It was not traced. |
| A trial that also kept quiet about `moved` | from 374784826 | `no_council` | 12 | 1 | T3, so the trial was dropped. |
| | | `preview_drop` | 12 | 0 | |
| c1ae99b, before it was rebased | from 523464876 | `half_a_crew`, `handed_in`, `preview_drop` | 30 each | 0 | |
| | | `no_council` | 30 | 3 | T4: [a member's edit that moved](bugs/bystander-waits-for-a-claim.md). |
| | | `good_standing` | 30 | 1 | R4 in 523464978: see below. |
| With [the parent's order](bugs/old-copies-keep-two-orders.md) | from 261308433 | `half_a_crew`, `preview_drop` | 10 each | 0 | |
| | | `no_council` | 10 | 2 | T4, as above. |

In 523464978 a request deleted four characters, two of which a shipmate had just deleted. The shore deleted three of the four, and the report was `exact`.
The judge looks only at the two that were left when the request took effect, and wants `already-gone`. Neither was changed.

## The second reading

| Code | What | Runs | Failed | Broken |
|---|---|--:|--:|---|
| d689277 | Voyages from 2675820737 | 5,000 | 1 | 2675821374 has a `moved` for an edit that kept its place. It was not traced, and passes with the later code. |
| 9daea3a, before it was rebased | Voyages from 2545125270 | 3,000 | 0 | 303 of them claimed again for [an unforeseen move](bugs/live-edit-is-passed-by-a-follower.md). |
| | Fuzz seeds from 1509524466 | 2,000 | 1 | 1509525348, which fails at 9b56c23 too: damage took an unanswered edit, its retry took effect, and a backup then brought the first try back. |
| | From 988822168: `no_council`, `half_a_crew`, `handed_in`, `removal`, `removed_again`, `revocation` | 2 each | 1 | T4 in `no_council`, as above. |
