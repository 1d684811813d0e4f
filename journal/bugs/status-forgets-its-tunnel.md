# `status` stopped saying that a peer syncs through a tunnel

- Class: promise
- State: mended
- Found by: repeating `make test` on a busy machine, at 14b8a757
- Cases: none
- Test: `a_tunnel_in_use_is_still_named_after_a_lull_or_a_sleep` in `crates/node/src/transport/tests/tunnels.rs`

**How it showed.** `a_ship_joins_and_syncs_through_the_proxy_that_its_environment_names` once waited in vain for `status` to name the tunnel that had just carried its edit.

**Cause.** The line came from the dialler's memory of the try. That goes after five minutes with no packet for the peer, a sleep or a change of network, and the tunnel lives on.

**Fix.** A tunnel of ours that is the route to a peer is always listed as connected.

**Cost.** None.
