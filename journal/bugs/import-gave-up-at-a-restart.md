# `import` gave up on nearly every file if its peer restarted

- Class: promise
- State: mended
- Found by: an independent test of the clients
- Cases: none
- Test: none in this repository

**How it showed.** The peer was off for a second during an import of 2,000 files. Nearly all failed, with "no peer answers".

**Cause.** The import heeded only `run-ended`.

**Fix.** It waits for the peer (`files/import/destination.rs`). Only the tester's own case has tried that. It held after the fix, and timed out in one later run on an overloaded machine.
