# Each start of a writing peer stays in everyone's memory, and in every cut

- Class: promise
- State: mended
- Found by: the audits of 0d7b917
- Cases: `every_start_stays_in_memory`
- Test: `a_fleet_that_is_founded_old_weighs_what_one_does_that_has_aged` in `rigs/lab/tests/simulated/age.rs`

**How it showed.** Each takes 210 bytes or more. After 2,000 starts, cleanup on 2 kbit/s did not end in time, and status misnamed the wait. After 6,000, a camp's keystrokes took two hours (both simulated), which [is mended](transfers-begin-again.md).

**Cause.** Every copy of a version listed every stream, and a peer has dozens of copies.

**Fix.** Streams are still never retired. Versions [share their old groups](../old-streams.md), so a start costs about ten bytes, once.
