# Markers that every member had acknowledged stayed until an absent ship was back

- Class: promise
- State: mended
- Found by: an independent test of the signed ledger
- Cases: a lone voter that is no operator, and then more voters; one of two such voters is revoked; an upgrade from format 10
- Test: `a_checkpoint_that_one_voter_made_alone_becomes_stable_after_others_are_seated` and `a_checkpoint_becomes_stable_after_one_of_its_two_signers_is_revoked` in `rigs/lab/tests/simulated/council.rs`

**How it showed.** One ship acknowledged a deletion and sailed. Another came home and acknowledged it too. Stable did not move until the first was back.

**Cause.** An older checkpoint becomes stable only with two signatures on its cut, or an operator's. These had none, or had lost one.

**Fix.** The leader asks the other voters for it in turn. One that has no proof answers with its own signature, and the leader adds the second if it has the same cut.
A new voter also signs a cut from the member that it knew as the only voter at the time, since it took the whole ledger on that word.

**A second cause**, which the new tests found. Unless all is stable, markers wait for company: many for 150 s, and a few for two hours. No timer ended that wait, so in an idle fleet they stayed until the next checkpoint. Now one does.

**Cost.** One message with a cut. If no second voter has it, that is repeated, in the end once an hour. A new voter that restarts in its first seconds forgets who had been alone.
