# A woken tab says "You deleted some of this" of typing that nobody deleted

- Class: promise
- State: mended
- Found by: an independent tester of the page and of import's merge
- Cases: `woken_tab_says_that_typing_was_deleted`
- Test: "typing that a woken tab has saved itself is not listed as taken back, despite an earlier correction" in `web/src/sync/tab.test.ts`

**How it showed.** Over plain HTTP, a tab hung while the first key of "Day 2." was unanswered, and another saved the rest. The first then listed "Day 2." as taken back, and "ay 2." as perhaps saved. The text was right.

**Cause.** The answer to the first key comes before the mark. `takeMark` takes whatever is no longer pending for deleted, though it was saved. It came with d38f0d39.

**Fix.** The replica counts the keys that delete pending typing. The draft and the mark carry that count, and nothing is listed as taken back unless it has grown since.

**Cost.** A field in the draft and the mark, and one more pass over the pending typing for a key that deletes.

**Independent test.** Its case holds in Chromium. By reading, no key that takes typing back escapes the count.
