# A copied peer that asked to remove the voters was never heard, and cleanup waited for it

- Class: hang
- State: mended
- Found by: the fuzzer
- Cases: none
- Test: `a_copied_peer_that_asks_to_remove_the_only_voter_is_heard_and_takes_its_seat` in `rigs/lab/tests/simulated/council.rs`

**How it showed.** Fuzz seed 400362902: "has for ten minutes given no true reason". A peer on a copied disk returned through a shipmate. The leader went on calling it behind,
cleanup stood still, and the peer's motions were not decided. No text was lost.

**Cause.** Not the shipmate. The peer's operator had asked to remove all the others, so the peer itself had to take the last voter's seat. For that it must acknowledge a checkpoint,
which a copy does only once the roster has its new profile. That motion went in one batch with the removal, and the leader holds a batch whole until its voters are unseated.

**Fix.** A voter's removal that has waited a minute lets the sender's profile go first, as it already did a guest's request.

**Cost.** None.

**Independent reading.** By reading only. A removal gives way only to its own peer's profile, and only until that is decided, so the peer that is to be removed cannot use this to keep its seat.
