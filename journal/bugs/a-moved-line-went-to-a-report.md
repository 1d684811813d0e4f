# Under `mirror`, a colleague's line that had been moved could go with only a report

- Class: lost
- State: mended
- Found by: the random days, on the fresh seed 9980063
- Cases: none
- Test: `days_that_once_went_wrong_go_well`

**How it showed.** An editor moved one of the document's lines. The file was then gone for a while, and an editor began it anew. That save took the line out, with no conflict.

**Cause.** In its new place the line counted as typed in this folder, and such a line may go to a report.

**Fix.** A line from outside that saves have only moved goes if every load had it, and otherwise stays under a conflict.
