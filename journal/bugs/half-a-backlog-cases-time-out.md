# Both cases of half a backlog do not end in 15 minutes

- Class: hang
- State: open
- Found by: [`make cases`](../runs-of-the-stories.md) at d8b544b4
- Cases: none
- Test: none

**How it showed.** The cases of [a return that took gigabytes](return-takes-gigabytes.md) and of [a quadratic catch-up](delta-over-holes-is-quadratic.md) timed out. At df0ec23d both were stopped after 15 minutes again.
That machine had a load of 130 to 260 on 32 cores, so it proves no fault.

**Cause.** Not traced. Until they end on a quiet machine, only unit tests show that those two bugs are still mended.
