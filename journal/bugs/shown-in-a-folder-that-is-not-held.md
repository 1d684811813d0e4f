# An edit was called shown on a peer that lacked its folder

- Class: wrong
- State: open
- Found by: the audit of d8b544b4
- Test: the story `folder_added_at_sea`

**How it showed.** `reach` said `shown: true`, and a socket answered `await`, while a read got `not-held` or `joining`.

**Cause.** A partial peer's version has ids that it never saw, and the answer went by that alone.
