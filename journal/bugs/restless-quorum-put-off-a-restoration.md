# A quorum that came and went put a restoration off for good

- Class: hang
- State: mended
- Found by: an independent tester of the council's fixes
- Cases: none
- Test: `a_quorum_that_comes_and_goes_and_cannot_decide_does_not_put_a_restoration_off_for_good` in `rigs/lab/tests/simulated/lost_council.rs`

**How it showed.** On real peers, one of three voters was lost and the others were copies, so `status` advised `restore-council`. One of them restarted every minute, and the request timed out after 15 minutes.

**Cause.** The peer listened anew each time that a quorum came into contact.

**Fix.** Voters also answer when they have no news. Rounds in which a majority did so still count when the quorum comes back.

**Cost.** A small answer from each voter in each round. The command can still need more than its usual two minutes.

**Independent reading.** On real peers, a returning operator on links of 3 to 8 kbit/s was refused by a living council each time, unless [its claim was very large](large-claim-hides-a-living-council.md).
By reading, that does not come from this fix. The restless quorum itself was not run again.
