# An erasure discarded a revoked laptop's voyage

- Class: lost
- State: mended
- Found by: an independent test of the operator's tools
- Cases: `erasure_drops_revoked_edits`
- Test: `an_erasure_of_the_documents_history_leaves_what_can_be_brought_back`

**How it showed.** A password was erased from a log. A revoked laptop's days in that log vanished from `revoked-edits`, and could not be brought back.

**Cause.** An erasure deleted all that a revocation had taken out of the document. So did emptying the trash of it, and an order about a folder that the holder had dropped.

**Fix.** Those edits stay until an operator decides. That hides no less than before, since the holder's reports kept the same text.
