# A shipmate's changes are not held to the size of one batch

- Class: security
- State: open
- Found by: [the audits](../audits.md), by reading
- Cases: none
- Test: none

A member with a changed program might make a neighbour at its site decode far more at once than a sound one sends. Nobody has tried it.

By a later reading there is a bound, but a high one. The changes that come with an old copy may unpack to 1 GiB (`MAX_UNPACKED_BYTES`), where a batch has 256 MiB.
To lower it would stop an honest crew from sharing a copy with more than some 750,000 stranded keystrokes. A cure would send those changes in batches.
