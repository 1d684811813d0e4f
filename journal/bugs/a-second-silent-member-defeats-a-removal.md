# A removal frees no markers while a second member is silent

- Class: promise
- State: open
- Found by: an independent test at full size
- Cases: none

**How it shows.** A policy of one week can then keep two weeks of markers.

**Cause,** by reading. `stable_limit` counts the removed peer's row until all members have acknowledged the removal.
