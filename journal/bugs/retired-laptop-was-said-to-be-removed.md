# `remove` of a retired laptop said that it had been removed

- Class: promise
- State: mended
- Found by: an independent tester of the operator's tools
- Cases: none
- Test: `a_retired_laptop_is_not_said_to_be_removed` in `crates/daemon/tests/processes/chores.rs`

**How it showed.** It printed "The council has removed…", as if the laptop could now return. Nothing had changed.

**Cause.** Only a revoked peer was refused.

**Fix.** A retired one is too.

**Cost.** None.

**Independent reading.** On real peers, naming it beside a member removed neither, and it could still be revoked. Nothing was found.
