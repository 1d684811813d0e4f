# After an erasure, a peer rewrote its seals without end

- Class: hang
- State: mended
- Found by: `driftline-lab fuzz`, from seed 2701300000, before 3e0c48a2 was released
- Cases: none
- Test: `the_first_seeds_pass`

**How it showed.** Eight threads finished 43 seeds in six minutes. A profile had them in `Traces::work_on`.

**Cause.** The work ended only once a pass left the seals unchanged, and some never did. Why they kept changing is not traced.

**Fix.** The seals are rewritten once after the order is stable. Later passes only compact.

**Left.** If something publishes a wording again after that, it may quote erased text.
