# A late edit took a word of one character that `import` had corrected

- Class: wrong
- State: mended
- Found by: an independent tester of the changes to import's merge
- Cases: `late_edit_takes_the_digit_that_an_import_corrected`
- Test: `a_late_word_in_a_line_that_was_typed_anew_is_a_conflict` in `crates/daemon/tests/processes/import_conflicts.rs`

**How it showed.** The file made "SE 7" of "NW 5". A late line "Drums left: 1" then read "Drums left: 17".

**Cause.** For the sake of [a late word](late-edit-leaves-text-that-was-typed-anew.md), each new word was typed behind the first character of its old one, which may be the last too.

**Fix.** That fix is undone: a phrase is one patch again.

**Cost.** The late word lands behind the phrase again.

**Now.** [Import by lines](../import-by-lines.md) types a changed line anew, whole. A late edit to it is a conflict, which every reader sees.
