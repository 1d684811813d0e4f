# A stranger's flood can fill a thin uplink or keep a caller out, and its greeting shows in status

- Class: security
- State: partly mended
- Found by: a reading of the code
- Cases: none
- Test: `a_flood_of_echoes_fills_no_uplink_and_shuts_no_member_out` in `crates/node/src/transport/tests/mod.rs`

**How it showed.** In the code. Each echo, handshake and solicitation was answered, and there are 256 places for handshakes. A greeting that
claims a longer ledger is listed as an unknown neighbour. All of it ends when the stranger leaves.

**Cause.** Nothing in a first packet tells a member from a stranger, nor in a greeting a newcomer from a liar.

**Fix.** Replies to echoes have 16 rations for listed addresses and 16 for other hosts, of one a second each. One stranger gets 0.3 kbit/s,
and any number 4.6. Handshakes, offers and the greeting are as they were. Links of untrusted keys are [rationed](departed-strangers-are-probed.md).

**Cost.** A member that calls from an unlisted address shares a flooding host's ration one time in 16, and always under a flood from many.
It is then found only by its handshakes, which back off to 20 minutes apart in a long outage.

**Tried.** Only on paper. One ration for all first packets would save the uplink, but let a far smaller flood shut out every member that
dials. Telling them apart needs a secret of the fleet in the first packet, and signed admissions.
