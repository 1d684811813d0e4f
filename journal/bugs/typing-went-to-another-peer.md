# An open tab sent its typing to another peer that had taken the address

- Class: wrong
- State: mended
- Found by: not recorded
- Cases: none
- Test: `typing is not sent to another peer at the address` in `web/tests/access.test.ts`

**How it showed.** Typing that waited for one peer went into the document of that name on a peer that was set up later.

**Cause.** Only closed tabs' drafts were checked for the peer's key.

**Fix.** A tab never goes over to another peer's token. It loads again instead, and its draft is then listed.

**Cost.** None.

**Independent reading.** The page's code was read, with no finding. No new input was tried.

**It came back,** in 5 of 160 runs of that test side by side. A tab that signs in replaces the browser's key, and then the stored pass. In between, the first tab bought a token with the new key, and took it for its old peer's.
The key now says whose it is. None of 160 runs failed since, and the test forces that order too.
