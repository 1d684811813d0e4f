# A ship that upgrades late is cut off, also by parcel

- Class: promise
- State: open
- Found by: an independent reading of the project's record
- Cases: none

**How it shows.** It keeps its edits, but cannot sync with upgraded peers until it has their version.

**Cause,** by reading. No wire format is frozen, and no program speaks an older one.
