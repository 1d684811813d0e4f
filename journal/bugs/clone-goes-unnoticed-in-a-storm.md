# In one storm, neither a peer nor its clone said that it had one

- Class: promise
- State: open
- Found by: the fuzzer, in seed 36300503, at 99ab5b2d
- Test: none

**How it showed.** `peer-2 has a clone, and neither says so`. It was the only failure in 600 fresh seeds.

**Cause.** Not traced.
