# Both cases of half a backlog do not end in 15 minutes

- Class: hang
- State: open
- Found by: [`make cases`](../runs-of-the-stories.md) at d8b544b4
- Cases: `endless_line_at_sea_slows_each_append`, which is expected to fail
- Test: none

**How it showed.** The cases of [a return that took gigabytes](return-takes-gigabytes.md) and of [a quadratic catch-up](delta-over-holes-is-quadratic.md) timed out. At df0ec23d both were stopped after 15 minutes again.
That machine had a load of 130 to 260 on 32 cores, so it proves no fault.

**Cause.** Neither gets past its set-up, in which a ship with no link saves 300,000 or 400,000 appends. Half have no line end, and [each of those takes longer than the last](appends-at-sea-grow-slower.md).

**Tried.** A copy of both cases that ends each of those with a line end holds, in four minutes together. So the two bugs have not come back. The cases keep their workload.

**At 29b24160** the appends no longer hold the set-up back: both cases got past them. Both then failed to be set up within six minutes, since one log was not ashore within its 200 s. The machine's load was about 150, so that again proves nothing.
