# A mirror waits for good if a file is saved during a ship's return

- Class: hang
- State: open
- Found by: an independent test of recent fixes
- Cases: none
- Test: none

**How it shows.** A ship leaves a thief's council, and a mirrored file with edits from sea is saved meanwhile. `mirror` and `import` say that another member may still bring those edits, though they are back.

**Cause.** The file's base names their old ids, and they came home under new ones.

**So far.** `import --force` takes the file and doubles nothing, as the manual now says.
