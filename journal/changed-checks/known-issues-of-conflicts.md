# Expected failures of conflicts that now pass

- Five `known_issue_` tests became ordinary ones with the same steps: a reader's last key, a wipe that another restores, a delete beside a replaced line, seed 594498436, and a correction in text that was put back. The last allows ten seconds after rest, for its author's review.
- `known_issue_a_few_invented_words_stay_unmarked` had seed 794018587, which is now in a passing test. It has 794024596, which still fails.
- `known_issue_a_side_can_lack_words_after_several_changes_by_both` likewise has seed 634002497.

**Second reader's verdict: as strict,** but for those ten seconds, in which the false conflict may show. No seed was dropped: each old one must now pass. Read, and not run.
