# After a removal, a side of a conflict over one word can be partial

- Class: promise
- State: open
- Found by: `fuzz --crossings`, seed 778000261, which also fails at 5d386a62
- Cases: none
- Test: none

**How it shows.** One author deletes a text's first word key by key, while a removed ship corrects that word. The word is marked, but the ship's side begins with "…" and cannot be chosen. **Edit** settles it, and nothing is lost.

**Cause.** Not traced.
