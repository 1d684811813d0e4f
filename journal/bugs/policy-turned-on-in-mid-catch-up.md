# Turning the policy on removed a member that was catching up

- Class: promise
- State: mended
- Found by: an independent test of the core
- Cases: none
- Test: `a_policy_that_is_turned_on_does_not_remove_a_ship_that_is_catching_up` in `rigs/lab/tests/simulated/transfers.rs`

**How it showed.** A warned ship had been fetching documents for 90 s when an operator set `remove_after`. It was removed within the minute, as silent.

**Cause.** A warned member said that it was catching up only if the policy already removed anyone. The leader acted on the new policy before the member could read it.

**Fix.** Every warned member says so.

**Cost.** While one catches up: a message every 30 s, and a record in the ledger each hour.
