# The simulator's checker saw text vanish that had stayed

- Class: promise
- State: mended
- Found by: the fuzzer
- Cases: none
- Test: `no_text_leaves_a_peer_that_withdraws_a_run_of_edits_of_which_some_are_renumbered` in `rigs/lab/tests/simulated/unsaid.rs`

**How it showed.** Fuzz seed 400421828 at bbf6b4a: text "left a peer's text, and came back without being issued again". In the trace that peer's text does not change.

**Cause.** The fault was the check's. It asked whether a whole run of withdrawn ids was still shown. The claim that killed them had renamed only the last of them, so under no one
stream was all of it shown.

**Fix.** It asks for each change. The test reads the peer's text at every step as well.

**Cost.** None.
