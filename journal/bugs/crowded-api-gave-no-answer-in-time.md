# While its API was being filled, a peer gave no answer within 8 s

- Class: hang
- State: open
- Found by: the check from outside, seed 923911683, at 799f2bb8
- Test: none, since it was not reproduced

**How it showed.** As `F1/runs-at-all`. After the last look, the check opens up to 513 connections, and each must be served or told `busy`. One got no answer within 8 s, which ended the run.

**Cause.** Not traced, and it may be the machine's, which had a load of 110 on 32 cores. It was a heavy run. The record does not say which connection it was.

**Tried at dc5297b0.** The same seed passed once, at a load of about 55.
