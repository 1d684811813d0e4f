# A typist who was ahead of a slow peer had conflicts with their own keys

- Class: hang
- State: mended
- Found by: `real-smoke` on a crowded machine, once edits were held against their base
- Cases: none
- Test: `a_typist_who_is_ahead_of_a_slow_peer_has_no_conflict_with_their_own_keys`

**How it showed.** Real `smoke` took 103 to 107 bytes an edit, against 67 before. Twice, on a starved machine, a peer's heap stayed beyond its bound. The simulator showed no difference.

**Cause.** A client that sends keys without waiting for answers names a base that lacks its own last keys. [The check of an older base](../ways-in.md) took those for a rival's, and published a seal for each.
The slower the peer, the older the bases, and the more seals it had to work through.

**Fix.** In a watched document, a single key that follows another within three seconds is not held against its base. `smoke` then took 80 and 82 bytes an edit, and `save_p99` fell from 300 to 900 ms to about 40, on a quieter machine.

**Wrong guesses.** The fence, and views that hold their markers. A build from before both was worse still.

**Later.** That also spared keys which crossed a colleague's change. [Only the typist's own keys are now passed over](a-key-with-an-old-base-passed-for-typing.md). `smoke` took a fifth more bytes than in 0.10.0, and has not been measured since.
