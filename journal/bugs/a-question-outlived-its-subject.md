# A dialog acted on what had changed while it was open, or came back by itself

- Class: lost
- State: mended
- Found by: an independent test of the page
- Cases: "Delete for good" after a restore, an edit and a second delete; "Delete folder" after another took its name; Rename across a delete and a restore
- Test: `%s spares what was written while it was asking`, `deleting a folder spares another that has taken its name meanwhile`, `the question for a name stays open while a colleague deletes the document, and does not come back`

**Cause.** The trash's dialog compared identities and not contents, and a folder's compared nothing. Rename was hidden, and not closed, while its document was in the trash. It came back in mid-sentence, and the typing became the name.

**Fix.** Before it acts, each of these dialogs asks the peer for what it is about, and holds that against what its user saw. Only its user closes a dialog.

**Cost.** One more request. A change in the moment between the two requests still passes, unless it is an edit that no deleter had seen.
