# A line that was put back was run into a later one

- Class: wrong
- State: mended
- Found by: the story `restores`, before any release had a history
- Test: `a_line_that_is_put_back_is_not_run_into_a_later_one_that_looks_like_it` in `crates/node/src/chronicle/tests.rs`

**How it showed.** A line was deleted, and another was written in its place later. Putting the first back gave one line with the words of both, as "wind 4012 kn" would be.

**Cause.** Comparing took the words and line ends with which both began and ended for unchanged, so that only the middle was put back.

**Fix.** Words count as common only within one edit. Otherwise only whole lines do.
