# Changed checks: a note with every commit

| What changed | Why it is as strict |
|---|---|
| `known_issue_a_recent_snapshot_that_is_put_back_without_its_times_passes_for_a_restart` became `a_recent_snapshot_that_is_put_back_without_its_times_is_a_copy_even_after_a_power_cut`. | Its commit now makes the note, as a real one does, and every file that differs is put back. It gained a power cut and controls. A test on a real peer shows that the note is made. |
| `driftline-promises damage` leaves `birthmark.latest` alone when it puts a disk back, as it does `birthmark`. | Its trials must not pass for copies, as before. No judgement changed. |
| `a_snapshot_that_is_written_back_in_place_after_a_crash_is_a_copy` also puts back a file that has gone since. | The snapshot may hold a note's draft. The assertions are the same. |
| The test of a damaged birthmark damages the third too. | Stricter. |

## The verdict of a reader who wrote none of those

All four are as strict, or stricter. The first test compares contents, so it could not see what `rsync` skips by length and time; a case now does. In the second, sparing every file named `birthmark.*` also spares a draft, which nothing reads.

## Changed by that reader

| What changed | Why it is as strict |
|---|---|
| The story `commands` passes over a file that vanishes while it looks for files that others can read. | A note's draft came and went under it, in 3 of 1,245 looks at ten edits a second. Every file that is there is judged as before. |
| `snapshot_with_memory` leaves the birthmarks alone, as it does `format`. | Written back in place, `birthmark.latest` would show a copy, which a real revert does not. Stricter. |

**Verdict of another reader.** The story, which was only read, is as strict for every file that lasts. It passes over only one that is gone between the listing and the look, so a draft's mode is still judged only by chance.
`snapshot_with_memory` is stricter: the peer gets one hint fewer, and the assertion is the same. It holds on real peers.
