# An answer for a camp was recorded twice, and put off its removal

- Class: promise
- State: mended
- Found by: a simulated test, at 2bb82ab5
- Cases: none
- Test: `a_camp_that_answers_by_parcel_may_be_silent_four_times_as_long` in `rigs/lab/tests/simulated/parcels.rs`

**How it showed.** With a limit of one hour, a camp was still a member 4.9 hours after its last parcel. Nothing was lost.

**Cause.** The peer that unpacked the parcel answers for the camp, and repeats that until it reads the record. The leader kept a repeat that came while the record was being decided, and recorded it
a whole pause later (half the limit, and an hour at most), when the camp's excuse had long run out. The fault is as old as parcels. A change of leader only moved the last record to where the test could see it.

**Fix.** The leader drops a proxy's answer while the ledger has a recent one, by the rule that the proxy itself goes by. A member's own answers count as before.
