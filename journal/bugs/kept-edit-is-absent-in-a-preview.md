# An edit that a write-off has kept is `absent` while its document is a preview

- Class: wrong
- State: mended
- Found by: the fuzzer, seed 2452967227 with `--folders` at 10387992
- Cases: a colleague deletes the text of a reported edit, a write-off covers the edit, and its author then gets a preview
- Test: `only_the_markers_say_whether_a_write_off_has_taken_an_edit_that_a_preview_lacks`

A final `exact` became `absent`, and `exact` again 3.5 s later, when the markers had come. No text was lost.

**Cause.** An edit whose text is deleted is known to be kept only by its markers. `Kept::ahead` looks for them in the fleet's copy as soon as that shows the write-off's checkpoint, even if it is a preview. This preview lacked the marker, and `Reports::all` took that for a loss.

**Fix.** A preview proves neither outcome, so text that it lacks changes no verdict. A true loss is reported when the markers come, which is when the document has passed the write-off. A peer that has left for good gets none, and says `unchecked`.
To call the report provisional meanwhile would take back its being final.

**Tried, for a test.** A shrunk history of 69 steps passes shortly after 291f1f70, as do 300 variants of its waits. A scripted write-off gave the author no preview. So the test plays one replica.
