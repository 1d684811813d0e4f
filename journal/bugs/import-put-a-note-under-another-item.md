# `import` put an indented note under a colleague's new item

- Class: wrong
- State: mended
- Found by: an independent tester of the page and of import's merge
- Cases: none
- Test: `different_lines_that_both_added_at_one_place_follow_each_other_and_are_named` in `crates/daemon/src/files/merge/tests.rs`

**How it showed.** The file added an indented "DO NOT USE" under "- Boat", and a colleague added "- Crane". The note ended up under Crane, with no warning.

**Cause.** Only a `#` or an empty line counted as the start of something new.

**Fix.** So does a line that is indented less than the other side's first. An indented number may only be padded, so it keeps its order, and is named.

**Cost.** If both sides add a note and then an item, or the order of two times is at stake, a note can still stand under the other side's item. It is named.

**Independent test.** On a real peer, it holds at the end and in the middle, with CRLF, with a wide space and with no last line end. It brought [a fault, since mended](import-takes-a-deeper-line-for-a-note.md), and leaves [moved items and lists with empty lines](import-leaves-a-note-whose-item-is-gone.md).

**Now.** [Import by lines](../import-by-lines.md) no longer orders additions by heading or indentation. The colleague's come first, and the place is always named.
