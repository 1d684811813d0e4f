# Renaming a hub cut off the ships that dialled it by `[addresses]`

- Class: promise
- State: mended
- Found by: a tester of the operator's tools
- Test: `an_address_from_the_settings_is_still_tried_when_its_peer_is_renamed` in `crates/node/src/engine/directory.rs`

**How it showed.** After the new name had spread, a ship dialled only the advertised address, which had never worked.

**Cause.** `[addresses]` goes by the present name, and an address that came from there was not remembered as reached.

**Fix.** It is remembered like any other. The ship keeps the numeric address, so its entry still needs the new name before a host name in it comes to mean another.

**Cost.** None.

**Independent reading.** On real peers the case holds over UDP. [Over TCP it did not](renamed-hub-is-not-tunnelled-to.md). Since that fix the entry itself follows the peer.
