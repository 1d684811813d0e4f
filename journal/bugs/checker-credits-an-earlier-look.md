# The checker demands a verdict of a look that did not judge the edit

- Class: promise
- State: open
- Found by: the fuzzer, seed 4103000771 at 5d386a62
- Cases: none
- Test: none, since it was not reproduced: the seed still passes at dc5297b0

**How it showed.** A removed laptop read, in one poll, that it was retired and that a new cut had its edits, which a shipmate had issued again. It reported them `unchecked`, as the manual says of a peer that never gets that cut. The check after each poll demanded `exact` or `moved`.

**Cause, by reading the trace.** The fault seems to be the checker's. Earlier in that poll the laptop had looked at the document for other edits, before it knew that it was retired. `Fleet::due` takes any look to judge every edit, and allows an expelled peer `unchecked` only after a last look, or none.

**Not mended.** The seed and its shrunk history pass on later builds, whose timing differs, and no script reaches that poll. So the check was not made wider. No text was lost or wrong.
