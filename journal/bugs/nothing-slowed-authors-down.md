# Past its highest rate, a fleet's backlog and memory had no bound

- Class: promise
- State: partly mended
- Found by: runs of `headroom` on real processes
- Cases: none
- Test: `make real-overload`

**How it showed.** 32 real peers on one core were asked for 3,000 edits a second (`scenarios/overload.toml`). `memory_multiple` reached 271, and they had not caught up three minutes after the load.

**Cause.** Each peer took its clients' edits as fast as it could save them, whatever became of them afterwards.

**Fix.** Views are trimmed to a multiple of their text, and the backlog waits on disk. A peer reads its clients no faster than its own processor allows.
For a while the whole fleet also [slowed its clients down](../back-pressure.md). That refused edits at the ordinary load, and [is gone](../no-rule-for-the-fleet.md).

**Left.** Past a fleet's highest rate, delays grow for as long as the load lasts. `headroom` on 600 peers has not been run again.
