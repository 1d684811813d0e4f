# A shipmate's changes are not held to the size of one batch

- Class: security
- State: open
- Found by: [the audits](../audits.md), by reading
- Cases: none
- Test: none

A member with a changed program might make a neighbour at its site decode far more at once than a sound one sends. Nobody has tried it, and no fix is on record.
