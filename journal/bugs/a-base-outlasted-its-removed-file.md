# After a full disk, `mirror` took a logger's new file for a trashed document's

- Class: hang
- State: mended
- Found by: the random days, on a fresh seed
- Test: `days_that_once_went_wrong_go_well`, with seed 91400092

**How it showed.** The disk filled just after `mirror` had taken a trashed document's file away, so its base stayed. A logger began an empty file there. That was refused for good, with a warning, and followed the document when that was restored.

**Fix.** An empty file is a new one if its path is noted as vacated, and its base's document no longer has that name.
