# A file that had crossed by parcel under 0.10 was still "only on this peer" after the upgrade

- Class: promise
- State: mended
- Found by: an independent test of the operator's tools
- Cases: none
- Test: `a_file_that_has_crossed_unacknowledged_is_asked_about`

**How it showed.** The base had the file, and after six more exchanges the camp still warned that it had not left.

**Cause.** Only an unpack acknowledged a file, which 0.10 did not do. A pack asked what the other site has only [after a departure](a-retirement-made-parcel-sites-warn-for-good.md).

**Fix.** It asks whenever any file is at stake.

**Cost.** About ten bytes in such a pack. The first answer has a line of 20 bytes for each file of that site that had crossed by link.
