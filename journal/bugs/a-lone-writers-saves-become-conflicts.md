# Under `mirror`, some of a lone writer's saves become conflicts

- Class: wrong
- State: open
- Found by: an independent reading of the project's record
- Cases: none

**How it shows.** It is 2 to 8% of them, and a deleted line often stays in the text.

**Cause,** by reading. [Counted reads](../counting-loads.md) cannot prove which text a save began from.
