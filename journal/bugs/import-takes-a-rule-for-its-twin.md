# `import` took one `---` rule for another

- Class: wrong
- State: mended
- Found by: an independent tester of the clients' fixes
- Cases: none
- Test: `a_rule_is_not_taken_for_its_twin` in `crates/daemon/src/files/merge/tests.rs`

**How it showed.** Each section begins with a rule, and each side drops another section. One rule is left over, with no warning. A change to the rule of a section that the other side has dropped can go to the next rule.

**Cause.** [A section is known by its heading](import-knew-too-few-headings.md), and the rule above that is matched like any line that repeats. A side that drops the first section seems to have kept its rule, and dropped the next one's.

**Fix.** To drop "---, Hut a" before "---, Hut b" gives the same file as to drop "Hut a, ---", so the merge no longer relies on its choice (`merge/twins.rs`). It is made three times: as paired, with
every line as early among its twins as it can be, and as late. Each place where the results differ is named. A change to a rule that could be its twin is kept beside it, and overwrites neither.
A change to a twin with words, or to a line of a form under a heading that has changed, goes to the likeliest line, and is named.

**Tried.** The rule that is left over is still there, and named: see `known_issue_a_rule_is_left_over_where_both_sides_drop_a_section`. Had the rules been meant to end sections, the same three texts would want it there.
To keep a change away from every doubtful line [spoilt plain lists](import-doubled-a-job-in-a-plain-list.md), and is undone.

Two conventions limit the choices, and the manual states both. A line with words belongs to the heading above it, unless it stands right above the next. What is added at the end of a text follows the lines that read like it.

**Cost.** Where all sections look alike and both sides add, drop or change some, about 27 in 100 merges that have one right answer got a warning at e0891bb8, where about 8 did. For the time, see [the split section](import-split-a-new-section.md).

**Tested from outside, at e0891bb8.** That a text cannot say whose a rule is holds, but the wrong text is only named, so this is partly mended. The fix also doubted too much, and [was quadratic](import-was-quadratic-beside-a-long-word.md).

**Now.** [Import by lines](../import-by-lines.md) knows by ids which rule a colleague has dropped, and both examples come out right. Which of two equal rules a file has dropped cannot be known: see docs/limits.md.
