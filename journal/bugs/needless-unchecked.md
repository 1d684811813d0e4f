# An edit is `unchecked` though cleanup had waited for its author

- Class: promise
- State: open
- Found by: the fuzzer, in seed 689358956 at 70f61a0e
- Test: none. The seed passes since c78e7bf7.

**How it showed.** A member reported an edit as `unchecked`, though the markers had been kept for it to look at.

**Cause.** Not traced. c78e7bf7 undoes 73b31799, which may have been the cause, or may only have given the seed another history. No fix has been tried.
