# Busy and large fleets miss their bounds on delay, bytes and memory

- Class: promise
- State: open
- Found by: runs of the scenarios
- Cases: none
- Test: `scenarios/target.toml`, on 1,500 real peers and sixteen hosts, failed its bound on memory when it last ran. It is too large for `make cases`. The other three scenarios have no gate for these figures

No edit was lost in any of these. [Performance](../../docs/performance.md) and [scale](../../docs/scale.md) have the newest figures.

| Scenario | Promised, or bound | Measured |
|---|---|---|
| `peak-short`, on real processes at 8bf879bd | N2: under four bytes an edit, and 99% within about 2 s | 4.8 to 4.9 bytes, and 2.7 to 3.0 s |
| `target`, with 1,500 real peers | 6 s, and 128 MiB | [3.6 s and 141 MiB](../returns-at-full-size.md) |
| `dark-hubs`, simulated | A tenth over the 5.3 s of d614c6e3 | 6.3 s |
| `vessel-returns`, simulated at f3032c91 | As at d614c6e3 | 1.7 times the memory, and nine times the processor on a busy machine |

**Causes.** In the first, [600 peers share one disk](../where-a-peers-time-goes.md). In the second, [a hub codes each edit for each child](../where-the-time-goes.md#what-stands-in-the-way).
In the third, [the slowest are now the hubs' own return](../a-leader-at-the-root.md), which is not traced. The fourth is not traced, and 1fe25108 made it the baseline.
