# In one seed, a report gets its verdict back with its folder, and the checker expects none

- Class: promise
- State: open
- Found by: `driftline-lab fuzz --folders`, seed 750000196 at 29b24160
- Cases: none
- Test: none

**How it showed.** As "should report []". It shrinks to 35 steps, in which a removed peer's edit is reported, its folder is dropped, and the peer restarts. Five seconds after the folder is joined again, the report changes with no look.

**Cause.** Not traced. It may be the checker's account of verdicts that a dropped folder has masked (`rigs/lab/src/fleet/outcomes.rs`).
