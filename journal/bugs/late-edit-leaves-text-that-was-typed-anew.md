# A late edit within text that `import` typed anew lands behind it, and can run into the next line

- Class: wrong
- State: mended
- Found by: an independent tester of the last fixes for imports, lists and addresses
- Cases: none
- Test: `a_late_word_in_a_line_that_was_typed_anew_is_a_conflict` in `crates/daemon/tests/processes/import_conflicts.rs`

**How it showed.** On real peers, with a colleague's edit still on its way. The file put "Order drums" in the place of "Dig out door", and the line that the colleague had added after it became "Fix mastCheck radio".
Where the file changed both words of an item, a tick went to the start of the next line. Where it made "11 31" of "10 30", a "20" between the two came last. No character is lost, but nothing was reported.

**Cause.** [A line with no word of the old one](imported-line-lost-its-spaces.md) and [new words in a row](import-retyped-a-corrected-item.md) are typed anew, with their spaces and end. What hung on the old ones follows the new text.
These three cases came out right before those fixes.

**Fix.** None. While any member is out of contact, `import` names the lines that it has typed anew.

**Tried.** For a while each new word of a phrase was typed into the middle of its old one, which kept a late word between two. But [a report had the phrase backwards](report-had-an-imported-phrase-backwards.md),
[a late edit took a digit](late-edit-took-an-imported-digit.md), and [two imports interleaved](two-imports-of-a-phrase-interleaved.md). The last must follow from any way that leaves room between the words, so it is undone.

For a whole line no fix is possible. A colleague may have added a line behind its last letter, added one behind its end, or deleted it, and the import sees the same three texts each time.
The first two need the line's end to stand between them, where only the old end is sure to stand, and the third takes that. `no_place_for_the_end_of_a_new_line_suits_every_late_edit` tries every
place on the text engine. The present one suits the last two: see `known_issue_a_late_addition_to_a_line_that_is_typed_anew_runs_into_the_next`. It also keeps two imported wordings of one line whole.
A late tick still leaves an item whose words have all changed, which may be another job.
An edit from a member that is in contact, but whose link is slow, gets no warning.

**Tested from outside, at e0891bb8.** That no place suits a whole line holds for this text engine: to move the end before the line, or into the next, fails one of the three edits too.

**Now.** [Import by lines](../import-by-lines.md) seals each line that it types anew. The late edit lands where it did, but every reader sees a conflict there, whether or not its author was in contact.
