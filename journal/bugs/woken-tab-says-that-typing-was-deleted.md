# A woken tab says "You deleted some of this" of typing that nobody deleted

- Class: promise
- State: open
- Found by: an independent tester of the page and of import's merge
- Cases: `woken_tab_says_that_typing_was_deleted`
- Test: `woken_tab_says_that_typing_was_deleted` in `rigs/cases/page.mjs`

**How it showed.** Over plain HTTP, a tab hung while the first key of "Day 2." was unanswered, and another saved the rest. The first then listed "Day 2." as taken back, and "ay 2." as perhaps saved. The text was right.

**Cause.** The answer to the first key comes before the mark. `takeMark` takes whatever is no longer pending for deleted, though it was saved.

**Fix.** None yet. It came with d38f0d39.
