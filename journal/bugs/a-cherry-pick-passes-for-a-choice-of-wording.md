# Under `mirror`, a change that is repeated on an older text can pass for a choice of wording

- Class: lost
- State: open
- Found by: the random days, on a fresh seed
- Cases: none
- Test: `known_issue_a_change_that_is_repeated_on_an_older_text_passes_for_a_choice`

**How it shows.** Seed 91601453. Two wordings of a line are in a conflict, and the file is read. Then a save repeats one of them on an older text. The colleague's wording leaves the document. A conflict's side and a report keep it.

**Cause.** The bytes and the reads are just those of a person who deletes that wording on purpose, which `is_a_choice` lets stand. To refuse both would take that way of settling away.

**Tried.** Without that rule the seed passes, and a wording that is deleted in the file comes straight back. See [the attempt](../no-line-goes-to-a-report.md).
