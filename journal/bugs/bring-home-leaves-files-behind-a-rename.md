# `bring-home` of a folder's rename leaves this side's attachments behind

- Class: wrong
- State: mended
- Found by: an independent test of the operator's tools
- Cases: `bring_home_leaves_a_file_behind_a_rename`
- Test: `this_sides_attachments_follow_a_folders_rename_that_is_brought_home`

**How it shows.** The abandoned side renamed `m` to `manual`. This side had attached `m/shore.pdf` and linked it. The document moves and the file stays, so the link is broken, with exit 0.

**Cause.** `OldList` had only the standing lines, and not those of the moves.

**Fix.** Those come home too, last and once, unless a revoked key wrote them. This side's files then follow as after any crossed rename.
