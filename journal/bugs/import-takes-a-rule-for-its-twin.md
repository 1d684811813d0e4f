# `import` can take one `---` rule for another

- Class: wrong
- State: open
- Found by: an independent tester of the clients' fixes
- Cases: none
- Test: `known_issue_a_rule_is_left_over_where_both_sides_drop_a_section`, `known_issue_a_change_to_a_rule_goes_to_its_twin` in `crates/daemon/src/cli/files/merge/tests.rs`

**How it showed.** Each section begins with a rule, and each side drops another section. One rule is left over, with no warning. A change to the rule of a section that the other side has dropped can go to the next rule.

**Cause.** [A section is known by its heading](import-knew-too-few-headings.md), and the rule above that is matched like any line that repeats. A side that drops the first section seems to have kept its rule, and dropped the next one's.

**Tried.** No fix. A text does not say whether a rule begins a section or ends one.
