# Under `mirror`, a change that is repeated on an older text can pass for a choice of wording

- Class: lost
- State: mended
- Found by: the random days, on a fresh seed
- Cases: none
- Test: `an_editor_that_had_only_one_wording_does_not_choose_it`, `days_that_once_went_wrong_go_well`

**How it shows.** Seed 91601453. Two wordings of a line are in a conflict, and the file is read. Then a save repeats one of them on an older text. The colleague's wording leaves the document. A conflict's side and a report keep it.

**Cause.** The bytes and the reads are just those of a person who deletes that wording on purpose, which `is_a_choice` lets stand. To refuse both would take that way of settling away.

**Fix.** It is a choice only if [the process that saved](../who-made-a-save.md) began by reading both wordings.

**Cost.** In an editor that was open already, and outside Linux, a colleague's wording that is deleted in the file comes back. `driftline conflicts settle` ends that.
