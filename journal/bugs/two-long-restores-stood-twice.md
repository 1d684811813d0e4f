# Two restores of a long text stood twice

- Class: wrong
- State: mended
- Found by: following the manual on real peers
- Cases: none
- Test: `the_second_copy_of_a_long_settlement_goes` in `crates/protocol/src/seals/tests/mod.rs`. The second cause has no test.

**How it showed.** Two people ran the same `restore --all` on 300 documents of 2 kB. 178 stood twice, and 17 of those showed no conflict.

**Cause.** There were two. The second copy was deleted only if it was one stretch of the text engine, which a long text is not. And if the other's restore arrived between a plan and its edit, that was rebased behind it, and sealed as meant.

**Fix.** Stretches that touch count as one. A restore is planned again if the text has changed, and only the fourth plan may be rebased.
