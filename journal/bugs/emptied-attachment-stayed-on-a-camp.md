# A file that is deleted for good stays on a peer that has dropped its folder

- Class: security
- State: mended
- Found by: an independent test of the operator's tools
- Cases: `emptied_file_stays_on_a_camp`
- Test: `an_emptied_file_leaves_a_camp_that_has_dropped_its_folder`, `no_emptying_takes_a_listed_file_and_every_safe_is_true`

**How it shows.** A camp drops `crew`. An operator empties the trash of `crew/passport.pdf`. The camp keeps the bytes, and no command shows them.

**Cause.** The emptying was a line of the dropped table.

**Fix.** Emptyings and their proofs are in [a table that every peer holds](../deleting-attachments.md). An operator's peer adds those that it made with an earlier build.

**Cost.** About 90 bytes for each emptied file, for good, on every peer.
