# By parcel, a lone voter that restarts often is never confirmed

- Class: hang
- State: open
- Found by: an independent reading of the project's record
- Cases: none

**How it shows.** It happens if restarts come more often than two exchanges take.

**Cause,** by reading. Each start needs a confirmation of its own. See [parcels](../parcels.md).
