# An entry in `[addresses]` under a former name hid the peer's new local address

- Class: promise
- State: mended
- Found by: an independent tester of the last fixes for imports, lists and addresses
- Cases: none
- Test: `an_entry_under_a_former_name_does_not_hide_a_new_local_address` in `crates/node/src/engine/directory.rs`

**How it showed.** In a fleet with private addresses only, and no mDNS, a hub was renamed and later moved. The ship had heard of both, but dialled only the address that its settings gave for the old name, and its saved edits never left.
With no such entry they did, and so they had before [the entry followed the peer](renamed-hub-is-not-tunnelled-to.md).

**Cause.** That entry lapses only with a new public address, and took the place of all other addresses.

**Fix.** Under a former name it is tried as well as the others. It does not lapse with a new local address, since a hub behind a router can get one any day.

**Cost.** A few more dials.

**Independent reading.** Read the fix, the address book and the dialler. The fix was not run: the reader had no build with it. An entry under the present name still stands alone, the order without an entry is the same,
and an address that is listed twice is dialled once. Nothing new was found. But the fix helps only where UDP passes: a ship with none still tunnels to the old address of a renamed hub that has moved, until its entry is changed.
On real peers from before the fix, an entry under a former name whose address had died kept a ship's edit from its hub.

**Tunnels** now go to both in turn: the entry's address, and the one that the peer advertises. The same test shows it, with `a_tunnel_is_tried_at_each_fallback` in `crates/node/src/transport/tests/tunnels.rs`.
On real peers with all UDP dropped, an independent tester's ship reached its renamed and moved hub in 9 s. Before the fix it had not after 90 s.
