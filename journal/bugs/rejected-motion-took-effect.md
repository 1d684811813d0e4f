# A revocation that was answered 503 was carried out later

- Class: wrong
- State: mended
- Found by: the audits of 0d7b917
- Cases: `refused_revocation_takes_effect`
- Test: `a_motion_that_may_have_left_is_never_called_rejected` in `crates/daemon/tests/processes/api.rs`

**How it showed.** The request waited for the council while a nearly full disk got room. It was told "ask again", and the peer was revoked once the
council was back.

**Cause.** Clients were made to start afresh as if the peer were gone, though it lived on with the motion. And a peer that does fail or stop may have
sent the motion already.

**Fix.** A peer that lives on keeps its motions, and only closes its sockets and ends their watches. A motion that may have left is answered
`undecided`.

**Cost.** None.

**Independent reading.** The fix was read, and its cases were run again and held. No new attack was run.
