# A rename at sea ends a folder's protection, with no warning

- Class: promise
- State: open
- Found by: an independent test of the operator's tools
- Cases: `operating.py crossed_rename_ends_a_protection`

**How it shows.** A ship that has not heard of the protection renames the folder. Anyone can then change it.

**Cause,** by reading. A protection names its folder, and does not follow it.
