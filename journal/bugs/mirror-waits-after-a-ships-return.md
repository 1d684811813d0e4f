# A mirror waits for good if a file is saved during a ship's return

- Class: hang
- State: mended
- Found by: an independent test of recent fixes
- Cases: none
- Test: `a_save_does_not_wait_for_edits_that_a_peer_lacks_though_it_has_caught_up`

**How it shows.** A ship leaves a thief's council, and a mirrored file with edits from sea is saved meanwhile. `mirror` and `import` say that another member may still bring those edits, though they are back.

**Cause.** The file's base names their old ids, and they came home under new ones.

**Fix.** Once the peer has caught up, `mirror` keeps a copy of the text that names the missing edits, and imports the save. It did so already for an untouched file, and for a logger's. `import` still asks for `--force`, and now says when that is right.

The test has an old disk in the place of the thief, which leaves the same ids missing.

**Cost.** If a member that was away does bring such an edit, a line of it that the save had changed stands beside the new wording.
