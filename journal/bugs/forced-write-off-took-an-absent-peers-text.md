# A forced write-off took text that an absent peer still had

- Class: lost
- State: partly mended
- Found by: an independent reading of the limits
- Cases: `known.py forced_write_off_takes_an_absent_members_text`
- Test: `a_replacement_and_a_whole_document_come_back` and the others in `rigs/lab/tests/simulated/homecoming.rs`

**How it showed.** The voters lose a cut, and an operator will not wait for a ship that has it. When the ship returns, the text leaves its document too, and is only a loss report.
The same went for a laptop that reached only a shipmate with fewer folders.

**Cause.** Written-off ids count as edits that did nothing, and nothing issued their text again.

**Fix.** The ship [puts the text back](../putting-text-back.md), once. That entry has the costs.

**What is left.** The text is still only reported by a reader, by a retired peer and by one whose own copy is damaged. So it is by a removed peer that cleanup has passed, if the leader
kept some of the ids and nothing shows which: to put that back could undo somebody's delete.

A reader may make no edit, and its written-off ids can never be issued again: `known_issue_a_reader_only_reports_the_written_off_text_that_it_alone_has`. To pass its text to a writer would take a new message, which has not been tried.
`bring-home` takes a retired peer's folder.
