# An open tab sent its typing to another peer that had taken the address

- Class: wrong
- State: mended
- Found by: not recorded
- Cases: none
- Test: `typing is not sent to another peer that has taken the address` in `web/tests/access.test.ts`

**How it showed.** Typing that waited for one peer went into the document of that name on a peer that was set up later.

**Cause.** Only closed tabs' drafts were checked for the peer's key.

**Fix.** A tab never goes over to another peer's token. It loads again instead, and its draft is then listed.

**Cost.** None.

**Independent reading.** The page's code was read, with no finding. No new input was tried.
