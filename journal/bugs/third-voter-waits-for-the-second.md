# The council stalls if one of two voters goes just as a third is seated

- Class: hang
- State: open
- Found by: a tester, as a lead, and repeated by another
- Test: `a_third_voter_that_is_not_yet_confirmed_names_the_one_that_it_waits_for` and `five_seconds_after_a_third_voter_is_seated_any_two_decide` in `rigs/lab/tests/simulated/council.rs`. `known_issue_the_council_stalls_if_one_of_two_voters_goes_as_a_third_is_seated` in `rigs/lab/tests/simulated/council.rs` is expected to fail

**How it showed.** On real peers, a follower was cut off as the council grew from two to three. The other two voters made no checkpoint until it was back. Edits were delivered, and nothing was lost.
Only the new voter's `status` said why. The council went on if the cut came a minute later, and when it grew from three or from four (5 runs).

**Cause.** A voter cannot know that it has never had the seat, since its disk may be old. So it is confirmed as after a restart, and among three that takes both others.

**Tried.** The leader that seated it remembered the first process to ask, and its answer alone confirmed that one. The council then went on without the follower, though not without that leader.
An independent tester forked the ledger with it, 3 times of 3, from one lost disk: a voter that reads its unseating and its new seat together never asks, so its next life passed for the first.
That is worse than the stall, so it was taken out. To confirm a candidate before it is seated would only move the moment by a few seconds, since a council of two stalls if either goes.
Bring that voter back, or restore the council.

**Looked at again.** [No way was found that is both safe and a gain](../council-stalls.md#the-third-voter). The window is under five seconds, and is among the limits of the council.

**Seen again.** Of three founding voters, one was stopped at once. A removal was then undecided for two minutes, and its operator's laptop said that it could not see why. That looks like the same wait, and was not traced.
