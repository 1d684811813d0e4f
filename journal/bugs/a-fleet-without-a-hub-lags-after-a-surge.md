# A fleet with no fast site is still behind long after a surge

- Class: hang
- State: open
- Found by: an independent reading of the project's record
- Cases: none

**How it shows.** Simulated, it lacks saved edits twenty minutes after the load has ended, though its links have room. That was at 0.10.0.

The cause has not been traced.
