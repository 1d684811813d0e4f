# Old copies went round the fleet for as long as the council was silent

- Class: promise
- State: mended
- Found by: real and simulated runs in which the council went dark between a vessel's admission and its claim
- Cases: none
- Test: `while_the_council_is_silent_each_old_copy_reaches_each_peer_about_once` in `rigs/lab/tests/simulated/old_copies.rs`

**How it showed.** With nobody typing, 13 peers sent 6.5 MB a minute between sites, where 0.5 is usual, and changed parents nine times a minute.

**Cause.** Each new link carried every old copy again, both ways. The root took those bytes for the fleet's load, so gateways moved, which made new links.

**Fix.** [An old copy is offered first](../thin-old-copies.md#offers), and goes only if the neighbour asks. The root leaves its bytes out of the load.

**Cost.** One more round trip for each old copy that is news, and two new messages.
