# The council stalls if one of two voters goes just as a third is seated

- Class: promise
- State: partly mended
- Found by: a tester, as a lead, and repeated by another
- Test: `a_third_voter_is_of_use_though_the_second_goes_as_it_is_seated` and `known_issue_a_third_voter_is_of_no_use_if_the_leader_goes_as_it_is_seated` in `rigs/lab/tests/simulated/council.rs`, and `a_third_voter_is_taken_for_new_only_once` in `crates/protocol/src/council/tests/voters.rs`

**How it showed.** On real peers, a follower was cut off as the council grew from two to three. The other two voters made no checkpoint until it was back. Edits were delivered, and nothing was lost.
Only the new voter's `status` said why. The council went on if the cut came a minute later, and when it grew from three or from four (5 runs).

**Cause.** A voter cannot know that it has never had the seat, since its disk may be old. So it is confirmed as after a restart, and among three that takes both others.

**Fix.** Among three, no process is confirmed without the leader that seated it. That leader remembers the first to ask, and tells it so (`NewSeat` in `council/confirmation.rs`).
It can have forgotten nothing, and goes on with that one answer if the other voter is out of contact. Any later process needs both.

**Cost.** A byte in each answer. If the leader or the new voter restarts meanwhile, the council waits, as three voters do for any restart while one is away.

**Tried.** It does not help if the one that goes is that leader. The follower cannot vouch too: one life of the new voter could then decide with the leader, and a later one, from an old disk, with the follower.
Nor can it tell those from a first life. To confirm a candidate before it is seated would only move the moment by a few seconds, since a council of two stalls if either goes. Bring that voter back, or restore the council.
