# Under `mirror`, a change that is repeated on an older text can pass for a choice of wording

- Class: lost
- State: mended
- Found by: the random days, on a fresh seed
- Cases: none
- Test: `an_editor_that_had_only_one_wording_does_not_choose_it`, `days_that_once_went_wrong_go_well`

**How it shows.** Seed 91601453. Two wordings of a line are in a conflict, and the file is read. Then a save repeats one of them on an older text. The colleague's wording leaves the document. A conflict's side and a report keep it.

**Cause.** The bytes and the reads are just those of a person who deletes that wording on purpose, which `is_a_choice` lets stand. To refuse both would take that way of settling away.

**Fix.** That rule is gone. [To trust a new process](a-recovered-editor-deleted-lines.md) was tried first.

**Cost.** A colleague's wording that is deleted in the file comes back. `driftline conflicts settle` or the page ends that.
