# Two simulated fleets on thin links miss bounds that 0.10.0 kept

- Class: promise
- State: open
- Found by: `make cases`
- Cases: `memory-behind`, `wire-worn-camp`

**How it shows.** At 9064fe22, `memory-behind.toml` has a `memory_multiple` of 15.9, where the bound is 4. `wire-worn-camp.toml` has a `delay_p99` of 1,362 s, where it is 1,200. Both hold at b07357ca.

Neither is traced, and we do not know which release brought them.
