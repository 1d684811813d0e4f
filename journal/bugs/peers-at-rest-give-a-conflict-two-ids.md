# Peers at rest can give one conflict two ids

- Class: wrong
- State: open
- Found by: an independent check of the promises
- Test: none. It has shown twice, in long soaks

**How it shows.** At 9064fe22, with no disk lost, 7 peers and 12 gave one of 205 conflicts different ids for over 40 s. The passage was the same. One side had a leading "…" on the 12 alone, and an id depends on the sides.
[An earlier soak](leads-of-soaks-with-old-disks.md) had seen the same. Why the wording differs is not traced.
