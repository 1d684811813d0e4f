# Each start of a writing peer stays in everyone's memory, and in every cut

- Class: promise
- State: open
- Found by: the audits of 0d7b917
- Cases: `every_start_stays_in_memory`
- Test: the cases, which `rigs/cases/open.txt` expects to fail

**How it showed.** Each takes 210 bytes or more. After 2,000 starts, cleanup on 2 kbit/s did not end in time, and status misnamed the wait. After 6,000, a camp's keystrokes took two hours (both simulated), which [is mended](transfers-begin-again.md).

**Cause.** Streams are never retired.

**Tried.** Nothing yet. Retiring them is a large change.
