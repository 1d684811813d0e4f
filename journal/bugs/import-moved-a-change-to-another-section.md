# `import` put a tick or a reading under the wrong heading

- Class: wrong
- State: mended
- Found by: a tester of the clients
- Cases: none
- Test: `a_change_stays_under_its_heading_where_sections_have_the_same_lines` in `crates/daemon/src/files/merge/tests.rs`

**How it showed.** A colleague ticked a box under Tuesday. The file dropped Monday and added Thursday. The tick was then under Wednesday, with no warning.

**Cause.** More lines match if each section takes its neighbour's place, and only the headings count as changed.

**Fix.** Headings that each text has once are paired first, and the lines after one are paired only as far as the next.
Of the tester's first 1,500 random merges of sections, 28 had been wrong in silence, and none is. Of 3,000 more one is: two new sections stand in another order than was drawn, each whole.

**Cost.** The equal lines are looked for twice.

**Independent reading.** 5,000 random merges on a real peer, of which 1,500 had a title, rules or no blank lines. In those the bug [was still there](import-knew-too-few-headings.md), and is mended.
One other showed [a section that splits another](import-split-a-new-section.md), which is open.

**Now.** [Import by lines](../import-by-lines.md) knows no headings. It pairs first the lines that each text has once, which comes to the same.
