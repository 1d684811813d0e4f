# A member can wait without end if it and the voter are both put back

- Class: hang
- State: mended
- Found by: an independent reading of the project's record
- Cases: none
- Test: `a_member_answers_though_it_and_the_only_voter_are_put_back_and_only_a_camp_knows_the_cut` in `rigs/lab/tests/simulated/holding_back.rs`

**How it shows.** Only a camp knew the newest cut, and the member still answered 503 after 1,000 s. [A reading of the checks](../changed-checks/since-1018d544-third-reading.md) has the run.

**Cause.** A member that reaches a majority of the voters, and only old disks, waits for a sound peer or an operator. A peer that lacks folders is passed on as an old one, since it cannot stand for a cut.
So the member went on waiting though the sound camp was there, and nobody else could come.

**Fix.** That wait ends once nobody in the roster is away, and some member [has said](../old-disks-call-the-roll.md) that its disk is sound. The member then answers as unconfirmed, as the voter does.

**Cost.** None. The only voter's copy still needs `restore-council` before anyone is confirmed.
