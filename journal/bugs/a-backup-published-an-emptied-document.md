# A ship's backup brought back a document that was deleted for good

- Class: security
- State: partly mended
- Found by: an independent test of the operator's tools
- Cases: `old_backup_publishes_an_emptied_document`
- Test: `a_backup_whose_rename_had_come_home_does_not_publish_an_emptied_document`

**How it showed.** The backup had a stranded rename, which had since come home. When it was put back, the ship typed the whole text again, into every member's trash.

**Cause.** Any stranded line passed for work that had crossed the emptying.

**Fix.** A line that really crosses an emptying lists the document again. If none has, and the text has no stranded edit, nothing is put back.

**What is left.** That ship keeps the text in its `losses`. Nothing proves that it is unwanted there, so it is not deleted. An erasure does not reach it.
