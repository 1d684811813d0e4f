# A retired peer doubts its disk after a crash

- Class: promise
- State: open
- Found by: the fuzzer, seed 910211 at 80612226
- Cases: none
- Test: none

**How it showed.** A retired peer was killed amid a write, and started again. It then refused edits with "cannot say whether an earlier try was saved", where before it had said that its key is retired. No edit was lost, and it takes none either way.

**Cause.** Partly traced. After the start it no longer held the first 961 ids of one of its own streams, which it had held for twenty minutes and the fleet has. `note_known_elsewhere` takes that for a sign of lost receipts. They lie beyond its held checkpoint, and it had given up a document.
