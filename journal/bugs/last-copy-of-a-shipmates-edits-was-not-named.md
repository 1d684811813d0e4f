# Status did not say that a disk had the last copy of a shipmate's edits

- Class: promise
- State: mended
- Found by: an independent tester of the operator's tools
- Cases: `last_copy_of_a_shipmates_log_is_called_sent`
- Test: `the_last_copy_of_a_shipmates_edits_is_named_until_they_have_left` in `crates/daemon/tests/processes/chores.rs`

**How it showed.** A laptop died at sea. The shipmate that alone had its entries said "Every member has them", with `driftline_unsent 0`. By the manual it could then be wiped.

**Cause.** Both spoke only of the peer's own edits.

**Fix.** `carries_for` names the absent and the retired peers whose edits this peer holds, and does not know to have reached another site. `status` says to keep the disk, and the metric counts them. The page does not show it.

**Cost.** It errs towards warning: a shipmate that is merely shut counts too. Each status looks at the ids that the peer holds.

**Independent reading.** On real peers, the warning stayed until the edits were ashore and then went, with the author removed or retired, and with the carrier removed too.
It was missing if the carrier [was at another site than the author, or had moved](last-copy-at-another-site-was-not-named.md), or [was retired](retired-laptop-dropped-its-shipmates-log.md).
Those are mended too. The page still does not show it.
