# Saves wait for seconds behind a large return, a compaction or a pack

- Class: promise
- State: open
- Found by: an independent reading of the project's record
- Cases: none

**How it shows.** At 0.10.0 a return to 20,000 documents held them for 9 s, and redb's compaction for 3.5 s. A `pack` holds them until it is done.

**Cause,** by reading. That work runs on the peer's one thread.
