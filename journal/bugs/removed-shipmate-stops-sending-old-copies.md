# A removed peer sent its crewmate no old copy for two minutes

- Class: promise
- State: open
- Found by: the fuzzer, in seed 1007025781, on 4b91c4b4 with read-only members added
- Test: none

**How it showed.** Two removed peers were linked, and both showed old copies. One had the other's edits within seconds. Its own stranded edit did not show on the other for 120 s, though its link was alive and had nothing queued. Nothing was lost.

**Cause.** Not found. The ledger did not change meanwhile, and a live change had just crossed. One suspect is the pause after each old copy, which is four times its crossing at the link's *estimated* rate.
An estimate that has fallen does not grow while nothing is sent. Compare [a crew's edits waited behind their seals](seals-held-up-an-old-copy.md).
