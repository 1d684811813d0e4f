# An edit that a write-off has kept is `absent` while its document is a preview

- Class: wrong
- State: open
- Found by: the fuzzer, seed 2452967227 with `--folders` at 10387992
- Cases: a colleague deletes the text of a reported edit, a write-off covers the edit, and its author then gets a preview
- Test: none; the seed shows it only on older commits, such as that one

A final `exact` became `absent`, and `exact` again 3.5 s later, when the markers had come. No text was lost.

**Cause.** An edit whose text is deleted is known to be kept only by its markers. `Kept::ahead` looks for them in the fleet's copy as soon as that shows the write-off's checkpoint, even if it is a preview. This preview lacked the marker, and `Reports::all` took that for a loss.

**Why it is open.** A preview proves neither outcome. To keep `exact` would hide a true loss until the markers come, and `unchecked` would be a further change to a final report. The cure may be that a preview keeps the markers of its recipient's edits that a write-off covers. That is not tried.

**Tried, for a test.** A shrunk history of 69 steps passes shortly after 291f1f70, as do 300 variants of its waits. A scripted write-off gave the author no preview.
