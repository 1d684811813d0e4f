# `restore-council` was accepted beside a living council, and forked the fleet

- Class: wrong
- State: mended
- Found by: a tester of the core
- Cases: none
- Test: `a_working_council_is_not_restored_while_its_refusal_is_on_its_way` in `crates/protocol/src/council/tests/membership.rs`, and `time_in_which_a_peer_did_not_listen_does_not_count_against_the_council` in `rigs/lab/tests/simulated/lost_council.rs`

**How it showed.** All peers were in contact, and a large paste was crossing the operator's thin link. The request got 200 after 90 s. So did one whose peer was paused while it listened.

**Cause.** Ninety seconds with no new entry here were taken for a dead council. But an update can be slow, as one with a claim was behind the paste, and the refusal with it. And time in a pause counted.

**Fix.** The peer listens for nine rounds of 10 s (`council/quorum_probe.rs`). In each it asks the voters and its parent, by routed messages, whether they have read further. It begins again if one has,
if a quorum comes into contact, or after a sleep.

**Cost.** Two new messages. While the refusal cannot cross, the request times out.

**Independent reading.** The paste and the pause held on real peers. But [a quorum that came and went put a needed restoration off for good](restless-quorum-put-off-a-restoration.md).
Another tester showed on real peers that [a peer whose own claim took over 90 s to leave could restore beside an idle council](large-claim-hides-a-living-council.md). Both are mended.
