# The council stalls if one of two voters goes just as a third is seated

- Class: promise
- State: open
- Found by: a tester, as a lead, and repeated by another
- Test: `known_issue_a_third_voter_is_of_no_use_if_the_second_goes_as_it_is_seated` in `rigs/lab/tests/simulated/council.rs`

**How it showed.** On real peers, a follower was cut off as the council grew from two to three. The other two voters made no checkpoint until it was back. Edits were delivered, and nothing was lost.
Only the new voter's `status` said why. The council went on if the cut came a minute later, and when it grew from three or from four (5 runs).

**Cause.** A voter cannot know that it has never had the seat, since its disk may be old. So it is confirmed as after a restart, and among three that takes both others.

**Tried.** Nothing in code. One answer would let a restored voter forget what it decided with the absent one, and so fork the ledger. It would have to be confirmed before it is seated, which is a new step in the protocol.
The council of two that came before could not do without that voter either.
