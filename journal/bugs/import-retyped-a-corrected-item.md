# After `import` had corrected an item of one word, a late tick landed on the next line

- Class: wrong
- State: mended
- Found by: an independent tester of the clients' fixes
- Cases: none
- Test: `a_late_word_in_a_line_that_was_typed_anew_is_a_conflict` in `crates/daemon/tests/processes/import_conflicts.rs`

**How it showed.** The file made "- [ ] Radio" of "- [ ] Radoi" while a colleague's tick was on its way. The next line then began with "x". And a numbered job in the place of one that a colleague had struck still became "Order240l drums".

**Cause.** [A line with no word of the old one is typed anew](imported-line-lost-its-spaces.md) if the old one has several parts, and a box or a "#" counted as a part. A line that shares a word, or its number, kept all the old spaces.

**Fix.** One word in the place of one is a correction. In any changed line, new words in a row are typed with their spaces.

**Cost.** A line that shares a word still loses that word, and its end, to a late delete, as it would if it had been changed by hand.

**Independent reading.** Ten imports on real peers with a late edit each, before the fixes and after. The numbered job keeps its spaces. [A late edit among the retyped words moves behind them](late-edit-leaves-text-that-was-typed-anew.md), and an item of two words still loses its tick; that is open.

**Now.** [Import by lines](../import-by-lines.md) types a changed line anew, whole. A late edit to it is a conflict, which every reader sees.
