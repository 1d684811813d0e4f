# The outside check's rest, and orders

| Check | Change | Why |
|---|---|---|
| `find_unrest` in `rigs/promises/src/run.rs` | A fleet is not at rest while a member's status has an undecided order. One that stays so breaks F1, within the same limit as the rest. | Such an order [was carried out during the last checks](../bugs/living-council-is-restored-under-load.md). This only adds a demand. |
| `try_dead_tickets` in `rigs/promises/src/afterwards.rs` | Its condition is the same. Its evidence has the restoration's answer, and the last epoch before and after. | The line that it printed ended before the epoch that mattered. |
