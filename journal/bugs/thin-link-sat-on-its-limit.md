# Cleanup cost a thin link 31 B/s, against a limit of 30

- Class: promise
- State: mended
- Found by: its test, after several unrelated changes
- Cases: none
- Test: `a_link_too_thin_for_the_load_keeps_open_documents_live_and_falling_behind_adds_no_work`

**Cause.** The figure had no slack: at df0ec23d it was 27.7 to 31.2 over four seeds, and any change to the protocol draws it anew.

**Fix.** An update of the ledger leaves out the fleet's id, and what it repeats of the last one on that link. The first alone gave 30.02.

**It came back with the seals**, at 29 to 43 over four seeds. [Checkpoints came too often, and with too many gaps](../checkpoints-that-come-early.md). It is now about 19.
