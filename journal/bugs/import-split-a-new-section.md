# `import` put a new section in the middle of a colleague's new one

- Class: wrong
- State: mended
- Found by: an independent tester of the clients' fixes
- Cases: none
- Test: `a_new_section_does_not_split_one_that_a_colleague_wrote_in_the_place_of_another` in `crates/daemon/src/files/merge/tests.rs`

**How it showed.** In one of 2,000 random merges. A colleague had replaced a section with another, and the file added a section above the old one. That came to stand between the colleague's lines. No word is lost, but there was no warning.

**Cause.** Lines of a passage that was written anew found partners all the same, by a stray word, a blank line or their places. The passage then
counted as several changes, and the other side's lines went between them.

**Fix.** Only lines with one label, or with half their words in common, are plainly the same (`merge/rewrites.rs`). What lies between such lines is one passage. If the
other side has touched it, its lines have no partners, so it is kept in one piece. What the other side added or changed within it stands beside it, and is named.
And two additions at one place go in the order that parts neither from a line that its side has changed.

The new property test adds, drops, replaces and changes sections in forty styles, and demands the text that was meant, or a warning. With
[the rules](import-takes-a-rule-for-its-twin.md), the old merge was wrong in silence in 1,058 of its first 20,000 draws. Now it is in none, nor in 200,000 others.
That count includes draws that the test now leaves out: where nothing marks a heading, one side does not both drop and add a section, which can be the very text of one changed line.

**Cost.** Two neighbouring lines that one side changed beyond recognition count as one passage, so more lines stand twice, with a warning. In 1,080 random merges of this project's documents, 20 have a
warning where 14 had, and one has another text. The merge takes about twice as long, and three times for 300,000 different lines that both sides changed.

**Tested from outside, at e0891bb8.** No new passage was split. But the new order of two additions is wrong in silence, where the old was right. If the file corrects a section's last line and adds a section, a colleague's new line there
ends up under the new heading. If it corrects the last entry of a log that ends in a blank line, its "11:00" goes before a colleague's "10:00".

**Since then** [that order is mended](import-left-an-addition-under-another-heading.md).
