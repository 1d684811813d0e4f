# A late edit within text that `import` typed anew lands behind it, and can run into the next line

- Class: wrong
- State: open
- Found by: an independent tester of the last fixes for imports, lists and addresses
- Cases: none
- Test: `known_issue_a_late_addition_to_a_line_that_is_typed_anew_runs_into_the_next`, `known_issue_a_late_word_among_words_that_are_typed_anew_moves_behind_them` in `crates/daemon/src/cli/files/diff.rs`

**How it showed.** On real peers, with a colleague's edit still on its way. The file put "Order drums" in the place of "Dig out door", and the line that the colleague had added after it became "Fix mastCheck radio".
Where the file changed both words of an item, a tick went to the start of the next line. Where it made "11 31" of "10 30", a "20" between the two came last. No character is lost, but nothing is reported.
The tests model where the late text lands, as it was seen there.

**Cause.** [A line with no word of the old one](imported-line-lost-its-spaces.md) and [new words in a row](import-retyped-a-corrected-item.md) are typed anew, with their spaces and end. What hung on the old ones follows the new text.
These three cases came out right before those fixes.

**Tried.** To keep the old spaces and end is what was done before. A late delete of the old line then took them, and made "240" of "2 40". That changes what the file said, and was judged worse. An import cannot know which kind of edit is on its way.
