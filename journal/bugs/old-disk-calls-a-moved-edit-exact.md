# A peer that was put back from a backup called its re-anchored edit `exact`

- Class: wrong
- State: mended
- Found by: the fuzzer
- Cases: none
- Test: `an_old_disk_does_not_call_exact_what_a_later_one_issued_again` and `an_old_disk_finds_that_an_edit_which_needed_no_claim_went_along_with_its_anchor` in `rigs/lab/tests/simulated/unsaid.rs`

**How it showed.** Fuzz seeds 400359163 and 400375308 at bbf6b4a: "Exact … though the fleet had deleted its anchor", in a report with an empty id.

**Cause.** An edit that is typed on an old copy needs no claim, so only its author's disk knows that it moved. A backup from before the edit got the new version from a shipmate,
and judged it by its new anchor. A backup from when it was stranded took it for one that had lived on as it was, and did not ask whether it had gone along with its anchor.

**Fix.** Only a disk that has an edit's receipt knows how it was first made, so without one `exact` reads as `unchecked`. And a stranded edit that was never alive, and is back,
counts as issued again though nobody claimed it. The simulator's checker takes that `unchecked` only from a disk that replaced the one on which the edit was saved.

**Cost.** An edit whose receipt is lost is never `exact`, also where it kept its place.

**Independent reading.** Read for a sound disk whose report lacks its client's id, which would now be `unchecked`: receipts are kept for as long as a report can need them. Also by fresh fuzz seeds and the story `comings_and_a_lost_disk`. Nothing was found.
