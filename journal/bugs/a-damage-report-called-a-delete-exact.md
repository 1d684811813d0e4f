# After damage, a report called a delete exact, and the checker disagreed

- Class: wrong
- State: open
- Found by: the fuzzer, seed 489, on a draft of the rule for two replacements in one word
- Cases: none
- Test: none

**How it showed.** At 1,900 s peer 3 had a report of cause `Damage` and outcome `Exact`, for a delete of three characters in two other streams. The checker allowed only `Unchecked` or `Absent`.

**Not traced.** Either the report or the checker may be wrong. The draft differed only in when a seal is published, which gave the seed another history, and the seed passes on a build with a narrower rule. [The draft's rule](../seals-when-behind.md#later-steps) is described in the journal.
