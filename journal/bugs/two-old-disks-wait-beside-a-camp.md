# A member can wait without end if it and the voter are both put back

- Class: hang
- State: open
- Found by: an independent reading of the project's record
- Cases: none

**How it shows.** Only a camp knew the newest cut, and the member still answered 503 after 1,000 s. [A reading of the checks](../changed-checks/since-1018d544-third-reading.md) has the run.

The cause has not been traced.
