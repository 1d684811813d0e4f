# `import` put a line that was added to a section under another heading

- Class: wrong
- State: mended
- Found by: an independent tester of the clients
- Cases: `import_adds_to_a_colleagues_entry`, `import_adds_to_a_section_that_has_moved`, `import_puts_a_colleagues_line_under_its_new_heading`, `import_puts_its_entry_before_an_earlier_one`
- Test: `different_lines_that_both_added_at_one_place_follow_each_other_and_are_named` in `crates/daemon/src/files/merge/tests.rs`

**How it showed.** The file added "- DO NOT USE" to "## Boat", the last section, and a colleague began "## Crane". The line ended up under Crane, with no warning. It also stayed behind if the other side
had moved or dropped its section. And a correction beside two additions could put a colleague's line under the file's new heading, or 11:00 before 10:00.

**Cause.** Two additions at one place were ordered with no regard for headings or times. An addition was named only if the lines on both sides of it had gone.

**Fix.** Lines that go on with a section or a paragraph come before the other side's new one. Rows with times keep theirs first, and any other change of order is named.
After the merge, each addition is named that has lost both the line above it and its heading or paragraph (`merge/strays.rs`).

**Cost.** More warnings. A line whose section has moved is named, and not moved with it.

**Independent test.** Of 1,500 random merges in which both sides add at the ends of sections, none has a line under another heading unnamed, where 88f13e35 had 423. But the fix at 2e79e843 brought a fault: if a colleague's addition goes on with the section,
and has an empty line or a `#` further down, the file's lines go before all of it, with no warning. That put 11:00 before 10:00, and a colleague's indented note under the file's new item. As at 88f13e35, the file's indented note can also end up under a colleague's new item.

**Since then** [that fault](import-jumped-ahead-of-a-colleagues-lines.md) and [the note](import-put-a-note-under-another-item.md) have been mended.

**Now.** [Import by lines](../import-by-lines.md) no longer orders additions by heading or indentation. The colleague's come first, and the place is always named.
