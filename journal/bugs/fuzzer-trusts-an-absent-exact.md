# The fuzzer refutes a follower's `moved` by the provisional `exact` of a peer that is away

- Class: promise
- State: open
- Cases: none
- Test: `known_issue_a_followers_move_is_refuted_by_the_provisional_exact_of_a_peer_that_is_away` in `rigs/lab/src/fuzz/places.rs`

**How it showed.** About one fuzz seed in 1,500 fails with "while a member is away: … Moved …, of an edit that kept its place". Seed 1573456024 does at 7e50cb6.
Seed 1573454972 did on another build, and has another history there. Both pass the same check once the member is back.

**Cause.** The fault is the check's, and this is not [an edit typed after the move](moved-after-the-move.md). In both seeds the edits hang on text of the peer that is away,
and the head of that passage lost its anchor after they were typed. So `moved` is what the [rule](../../docs/protocol.md#reports) asks for. But `Places::broken` takes a
follower's `moved` only if its anchor's author does not say `exact`. That author still has the report from before its edit died, and cannot have heard of the new version.
In 1573456024 both anchors are `exact` and provisional while it is away, and `moved` and final once it is back. In 1573454972 that is inferred from the trace.

In 1573456024 the head's anchor was deleted by the crew itself, and no text changed sides. That `moved` errs on the safe side, as the rule allows.

**Tried.** Neither the program nor the check is changed. The program could pass only by calling such a follower `exact`, which is [the older bug](follower-called-exact.md).
A check as strict would put off judging that follower until its anchor's author is back, and needs an independent reader.
`the_anchors_author_bears_out_a_followers_move_once_it_is_back` shows that the same fleet then passes.
