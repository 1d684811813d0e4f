# `restore-council` on a silent site forked a living fleet

- Class: wrong
- State: mended
- Found by: an independent test of the operator's tools
- Test: `a_silent_site_does_not_restore_a_council_that_it_has_not_asked` in `crates/daemon/tests/processes/forks.rs`

**How it showed.** Outside its schedule, a ship listened for 90 s, heard nothing, and restored the council. The fleet had forked when the window opened (M7).

**Cause.** The site's own rule kept its questions from leaving.

**Fix.** The order is refused while the site is silent and a voter at another site is out of contact. That is checked for as long as it listens. The operator must lift the silence first.
