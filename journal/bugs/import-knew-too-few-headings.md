# `import` still put a reading under the wrong heading, in a text with a title, rules or no blank lines

- Class: wrong
- State: mended
- Found by: an independent tester of the clients' fixes
- Cases: none
- Test: `a_change_stays_under_its_heading_where_sections_have_the_same_lines` in `crates/daemon/src/files/merge/tests.rs`

**How it showed.** Under the title "# Huts", a colleague dropped one hut and added another. The file's "boat: EMPTY" went to the wrong hut, with no warning.
Where the file swapped two reports that each follow a rule, a colleague's word went into the other report.

**Cause.** [Headings are paired first](import-moved-a-change-to-another-section.md), but one "#" anywhere meant that no other line was a heading, and nor was a line after a rule.

**Fix.** Those count now. And whatever its form, if a line that each text has once passes for changed into another, no change by the other side goes to it or the lines after it unnamed.
Nor does a change count as made already, unnamed, because such a line happens to read that way.

**Cost.** A few more warnings. If both sides drop sections that begin with the same rule, one rule can be left over, and a change to the rule itself can go to its twin.

**Independent reading.** 900 more random merges on a real peer, with rules, a title or no blank lines. With a title or no blank lines, none of 617 was wrong in silence. With rules 18 of 283 were, and in the six that were read [a rule was left over](import-takes-a-rule-for-its-twin.md), which is open.
