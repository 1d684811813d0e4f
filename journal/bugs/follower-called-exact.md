# An edit that went along with a moved anchor was called `exact`

- Class: wrong
- State: mended
- Found by: the check from outside
- Cases: none
- Test: `an_edit_that_goes_along_with_a_moved_anchor_has_moved` in `rigs/lab/tests/simulated/evidence.rs`

**How it showed.** In the stories `comings_and_goings` and `revocation`, an `exact` edit changed sides with a member's text.

**Cause.** It was judged by its own anchor alone. That was there, but had been issued again somewhere else, past text that the author never had.

**Fix.** An edit that is issued again is `moved` if its anchor is the text of one that moved, whoever wrote or carried that. A look that was due before the edit died no longer
makes its report final, since only the old copy shows what it went along with.

**Cost.** A passage that moves has a `moved` for each keystroke, where it had one for the first.

**Independent reading.** Some of the new `moved` were needless: [an edit that was typed after the move](moved-after-the-move.md). Their share was not counted.
