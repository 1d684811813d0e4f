# Some leads from testing the fixes of 0.13.0 were not traced

- Class: wrong
- State: open
- Found by: an independent test of the fixes, and the fuzzer
- Test: none, since no lead was reproduced

- `fuzz --voyages` seed 8100069 failed as `LATE` on a build in between. It passes at 0.12.0 and at dc5297b0, with other histories.
- With a camp that types faster than its link, an old hub's reads of an untouched document were still refused after 800 s. That was before its edits were mended.
- After a retirement, a base whose camp uses parcels goes on saying that it may have the only copy of that laptop's edits. So does 0.12.0.

**Tried at dc5297b0.** Both seeds pass. On real peers, a base whose laptop was retired gave no warning of a last copy after three exchanges of parcels with its camp. The camp that types faster than its link was not tried.
