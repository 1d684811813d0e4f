# Peers that could reach each other do not link, on some paths

- Class: hang
- State: open
- Found by: [the audits](../audits.md), by reading
- Cases: none
- Test: `known_issue_shipmates_whose_network_drops_udp_make_no_tunnel` in `crates/node/src/engine/directory.rs` is expected to fail

**How it shows.** Saved edits wait until a person changes the network or the settings, against N5:

- With no UDP, a proxy that is set and out of reach is never bypassed.
- Shipmates whose own network drops UDP make no tunnel.
- A ship with no UDP loses a hub that takes [both a new name and an address that does not work](renamed-hub-is-not-tunnelled-to.md).
- UDP that is rationed to a trickle may put the tunnel off for good. That has not been tried.

**Cause.** Each is a way that the transport does not try. [Paths](../../docs/paths.md#limits) lists its limits. No fix has been tried.
The first is meant: a proxy that its user has set is never passed over. Only the second has a test.
