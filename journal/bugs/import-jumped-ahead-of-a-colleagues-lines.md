# `import` put its lines ahead of a colleague's that went on with the same section

- Class: wrong
- State: mended
- Found by: an independent tester of the page and of import's merge
- Cases: none
- Test: `different_lines_that_both_added_at_one_place_follow_each_other_and_are_named` in `crates/daemon/src/files/merge/tests.rs`

**How it showed.** A colleague added "10:00 Boat out", an empty line and "10:30 Snow". The file's "11:00 Boat back" went before all of it, with no warning. A colleague's indented note came to stand under the file's new item.

**Cause.** [The fix for headings](import-left-an-addition-under-another-heading.md) put the file's lines first if the colleague's had an empty line or a `#` anywhere.

**Fix.** They go after those of the colleague's that go on with the section, and before the new one, and are named. If that only seems new, because it begins with a `#tag` or both sides have times, all the colleague's lines come first, and are named.

**Cost.** More warnings, and a colleague's addition can be parted at an empty line. Of 10,000 of the tester's random merges at the ends of sections, none is wrong that was right before or at 88f13e35.
None is wrong and unnamed, where 1,064 were. 534 are wrong and named, and 321 that were right have a new warning.

**Independent test.** On a real peer, the log above keeps its order and is named, as do logs with dates or padded times. But [a line that is indented further](import-takes-a-deeper-line-for-a-note.md) jumped ahead unnamed, and is now named.

**Now.** [Import by lines](../import-by-lines.md) no longer orders additions by heading or indentation. The colleague's come first, and the place is always named.
