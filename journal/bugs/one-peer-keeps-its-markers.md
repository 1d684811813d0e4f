# One peer kept its markers after cleanup

- Class: promise
- State: open
- Found by: the fuzzer, in seed 172126829, at 2068f631
- Test: none

**How it showed.** `with all in contact, peer-2 still has 972 markers`, an hour after it had discarded up to the stable checkpoint. The other two had none, and all showed the same texts.

**Cause.** Not traced. Segments and long journals were new in that build.
