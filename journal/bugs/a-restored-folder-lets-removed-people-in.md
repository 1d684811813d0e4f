# Restoring a peer's folder lets removed people in again

- Class: security
- State: open
- Found by: an independent reading of the project's record
- Cases: none

**How it shows.** Whoever was removed after the backup was made has access again, with their devices.

**Cause,** by reading. People are kept only in that peer's folder.
