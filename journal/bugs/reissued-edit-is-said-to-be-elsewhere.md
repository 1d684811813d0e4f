# An edit that had just been issued again was said to have reached another site

- Class: promise
- State: open
- Found by: the fuzzer, in seed 172126884, at 2068f631
- Test: none

**How it showed.** `peer-0 says that … has reached another site, and no disk there has had it`. Peer 0 issued a stranded delete again under its claim. Its parent, at another site, was killed 2 s later, and 0.7 s after that peer 0 said so.

**Cause.** Not traced. Either the parent's word left before its sync, or the checker had yet to credit a sync that was done when the kill came.
