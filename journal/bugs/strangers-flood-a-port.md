# A stranger's flood can fill a thin uplink or keep a caller out, and its greeting shows in status

- Class: security
- State: open
- Found by: a reading of the code
- Cases: none
- Test: `known_issue_a_flood_of_echoes_is_answered_in_full` in `crates/node/src/transport/tests/mod.rs`

**How it showed.** In the code. Each echo, handshake and solicitation is answered, and there are 256 places for handshakes. A greeting that
claims a longer ledger is listed as an unknown neighbour. All of it ends when the stranger leaves.

**Cause.** Nothing in a first packet tells a member from a stranger, nor in a greeting a newcomer from a liar.

**Fix.** None yet. Links of untrusted keys are [rationed](departed-strangers-are-probed.md).

**Cost.** None.

**Tried.** Only on paper. One ration for all first packets would save the uplink, but let a far smaller flood shut out every member that
dials. Telling them apart needs a secret of the fleet in the first packet, and signed admissions.
