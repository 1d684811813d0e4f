# `invite` made no ticket if it was asked for as the link dropped

- Class: promise
- State: mended
- Found by: an independent test of the operator's tools
- Test: `an_invitation_that_is_asked_for_as_the_link_drops_still_makes_a_ticket` in `crates/daemon/tests/processes/fleet.rs`

**How it showed.** It waited out its whole `--wait`, and failed (G3).

**Cause.** The motion had been sent once, so the council might count its uses, and the peer could not take that over.

**Fix.** When the quorum is lost, the request begins again with a new secret. The first is never shown, so at most the council lists a ticket that nobody has.
