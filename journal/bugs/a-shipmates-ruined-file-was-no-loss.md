# When the last copy of a dead shipmate's file was ruined, no peer reported a loss

- Class: promise
- State: mended
- Found by: an independent test of the operator's tools
- Cases: none
- Test: `the_ruined_last_copy_of_a_shipmates_file_is_named`

**How it showed.** A laptop added a file at sea and was retired. One bit of its shipmate's copy flipped. That shipmate said that all was safe and nothing lost, so nobody turned to the retired disk.

**Cause.** Only files that were added on this very disk counted as ruined.

**Fix.** So does one that was whole here and carried for a shipmate, in `status`, `losses` and `doctor`.

**Cost.** The report also stands while the shipmate that still has the file is shut.
