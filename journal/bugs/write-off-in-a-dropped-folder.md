# After a write-off, a peer that has dropped the folder can tell less than it should

- Class: promise
- State: open
- Found by: `driftline-lab fuzz --folders`, seeds 67, 1002 and 1101
- Cases: none
- Test: none. CI's storms with folders end at seed 59.

**How it shows.** Each seed has a restored council that writes edits off. In 67 a retired peer had dropped the folder of its own written-off delete, and reports no loss. In 67 and 1002 a peer
keeps a report of `exact` for an edit in such a folder, where `unchecked` or none is due. In 1101 a peer that joins a folder lists an empty document, which the full peers no longer have.

**Cause.** A peer learns what a write-off took by comparing its copy, and has none. Only a member that passes the write-off reports an unnamed loss in its place. 1101 is not traced.

**What would mend it.** Go through the receipts of dropped documents when the write-off is read, whatever the peer's standing.
