# The check from outside sent away a member that had just been removed

- Class: promise
- State: mended
- Found by: the fuzzer
- Cases: none
- Test: none: it is a fault of the check, in `rigs/promises/src/faults/absence.rs`

**How it showed.** Seed 927937336 broke `waits-show`: cleanup did not wait for the member that stayed away.

**Cause.** The story before had removed that peer, which had not heard, and so called itself a member. Cleanup rightly went on.

**Fix.** The absentee is chosen among those that every voter lists as a member.

**Cost.** None.
