# Under `mirror`, an older text passed for a choice between wordings

- Class: lost
- State: mended
- Found by: the random days, in 2 of 3,000 fresh seeds
- Test: `days_that_once_went_wrong_go_well`, with seeds 91101400 and 91102281

**How it showed.** A colleague added words to the end of a line that was in a conflict. Something read the file, and then `git checkout` put an older text there. The colleague's words left the document, though a side and a report kept them.

**Cause.** A save that only shortens contested lines counted as deleting a wording. An older text shortens them too.

**Fix.** It counts so only if the file has never had the shorter line.
