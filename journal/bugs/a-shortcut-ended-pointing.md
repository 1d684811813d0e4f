# Ctrl D and Space replaced every occurrence of a search hit

- Class: wrong
- State: mended
- Found by: an independent test of the page
- Cases: Ctrl D, Ctrl Shift L, Ctrl U or Escape on a search hit
- Test: `nor after %s on a search hit`

**How it showed.** Ctrl D is also the browser's key for a bookmark. After it, a Space that was meant to scroll replaced the hit and its next occurrence, on every peer.

**Cause.** Any change of the selection began editing, but for a list of keys that scroll.

**Fix.** Only a click, Enter or a command that edits begins it, as the hint says.
