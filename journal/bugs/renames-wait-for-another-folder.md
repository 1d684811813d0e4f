# After a folder was added at sea, nothing could be renamed or deleted

- Class: promise
- State: open
- Found by: the audit of d8b544b4
- Test: the story `folder_added_at_sea`

**How it showed.** `mv` and `rm` in a folder that was held answered `joining` until the link was back.

**Cause.** Every change to the names waited until all chosen folders were joined.
