# `import` can put a new section in the middle of a colleague's new one

- Class: wrong
- State: open
- Found by: an independent tester of the clients' fixes
- Cases: none
- Test: `known_issue_a_new_section_splits_one_that_a_colleague_wrote_in_the_place_of_another` in `crates/daemon/src/cli/files/merge/tests.rs`

**How it showed.** In one of 2,000 random merges. A colleague had replaced a section with another, and the file added a section above the old one. That came to stand between the colleague's lines. No word is lost, but there is no warning.

**Cause.** Not traced. It seems that a later line of the colleague's section passes for a change of an old line, by the words that they share, and its first lines for an addition. The file's addition then follows those.

**Tried.** No fix yet, for lack of time.
