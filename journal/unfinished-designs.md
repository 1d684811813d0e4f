# Designs that are not in the product

Their commits are in the history, but none of their code is in the tree. Take one up with `git cherry-pick`, since a merge would bring nothing.

## Keeping a mark until it is settled

967b05d3. Dormant conflicts become lines of the companion, so any peer that restores marked text restores the mark. One correction no longer ends a conflict, and `import` marks a long line that both sides added.
Its 94 tests of conflicts pass, and 283 of 284 garbled real merges are marked, as before. But two of the fuzzer's fixed seeds fail with it, untraced: in 489 a report says `exact` after damage, and in 598 an undamaged peer says `MaybeDoubled`.
It predates a095cdaf, which reads a companion's lines by position. Its cost for a key is not measured.
