# Cleanup waits for a returned peer that reaches the leader only through its shipmate

- Class: hang
- State: open
- Cases: none
- Test: `known_issue_a_returned_peer_is_not_heard_through_its_shipmate` in `rigs/lab/src/fuzz/storm/mod.rs`

**How it showed.** Fuzz seed 400362902: "has for ten minutes given no true reason". A removed peer, on a copied disk, lost its link with the leader, and returned through a shipmate.
It read the ledger and acknowledged the newest checkpoint. For ten minutes the leader still called it behind, cleanup stood still, and the peer's motions were not decided.
It ended once all could reach each other. No text was lost.

**Cause.** Not found. The leader still had its old, stalled link with that peer, from when it was removed.

**Tried.** No mend, for lack of time. Scripts of that story, with the link cut at several moments of the return, did not hang. So the test replays the seed.
