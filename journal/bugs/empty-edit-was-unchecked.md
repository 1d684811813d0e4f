# An edit that changed nothing was reported as `unchecked`

- Class: promise
- State: mended
- Found by: the fuzzer, in seeds 2660954327 at 753dc47e and 2785275386 at aac3905e
- Cases: none
- Test: `an_empty_edit_that_a_shipmate_delivers_is_already_gone_though_damage_has_taken_it_from_its_author` in `rigs/lab/tests/simulated/retiring.rs`

**How it showed.** A retired laptop reported an empty edit as refused, and damage then took the change from its disk. When it heard that a shipmate had delivered the edit, it said `unchecked`, though there was nothing to check.

**Cause.** An empty edit that came home is `already-gone`. That rule was applied when a report is written, but not when a refusal is corrected as it is read.

**Fix.** Both use one function.
