# Two kills in a catch-up keep a removed ship's edits aboard for 40 minutes

- Class: hang
- State: open
- Found by: an independent test of the fixes
- Cases: none

**How it shows.** The ship is killed twice just as documents of 14 MB are put in place. It then refuses large documents, with memory to spare, and its edit to a small one does not leave. Each start begins the wait anew, and `status` blames the sender. It is new in 0.11.0.

**Cause,** by reading. `headroom.rs` takes any such kill for a lack of memory, and `refuse_base` backs off as well.
