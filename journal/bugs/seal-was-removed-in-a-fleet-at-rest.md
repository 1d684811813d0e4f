# A seal was removed in a fleet at rest

- Class: promise
- State: mended
- Found by: the fuzzer, in nine of 4,500 seeds at 753dc47e, such as 879276170
- Cases: none
- Test: the fuzzer's check of clones, in `rigs/lab/src/fuzz/storm/administration.rs`

**How it showed.** A peer "has a clone, and the two keep changing the roster".

**Cause.** An author removed its seal five minutes after that had served, and so made markers though nobody wrote. A peer that has a clone holds up cleanup, so the policy removed it. It returned at once, and was removed again.

**Fix.** 2d61076f removes a served seal only while people are editing. All nine seeds pass since, perhaps with other histories.

**What is left**, by reasoning: while people do delete, a policy will remove such a peer once in each of its periods, until one copy is stopped.
