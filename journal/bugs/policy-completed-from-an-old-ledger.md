# `policy --warn-after` turned automatic removal back on

- Class: wrong
- State: mended
- Found by: a tester of the operator's tools
- Cases: none
- Test: `half_a_policy_is_not_completed_from_an_old_ledger` in `crates/daemon/tests/processes/mistakes.rs`

**How it showed.** The shore had said `--never-remove`. A ship that had not heard asked only for an earlier warning.

**Cause.** The command took what was left out from this peer's ledger.

**Fix.** It asks the council first, by the new `GET /v1/fleet/policy`.

**Cost.** One more round trip and ledger entry. Of two operators who ask within that time, the later still sets both figures.

**Independent reading.** On real peers with the voter down, the command [claimed that its request was pending](request-that-was-never-made-called-pending.md), which is mended.
