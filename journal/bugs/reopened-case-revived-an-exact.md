# After damage, an `unchecked` report went back to `exact` with no look

- Class: wrong
- State: mended
- Found by: the fuzzer, seed 2579589378 at 9e573b87
- Test: `a_provisional_exact_is_taken_back_as_soon_as_damage_takes_its_case` in `rigs/lab/tests/simulated/unsaid.rs`

**How it showed.** A document lost its name, and with it the case of an edit that was provisionally `exact`. The report rightly became `unchecked`. At the peer's next admission it said `exact` again, four seconds before any look.

**Cause.** The `unchecked` was worked out at each read, from there being no case. The admission opened a new one.

**Mended.** The start that finds the damage writes the `unchecked` down.
