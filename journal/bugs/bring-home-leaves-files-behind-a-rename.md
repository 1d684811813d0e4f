# `bring-home` of a folder's rename leaves this side's attachments behind

- Class: wrong
- State: open
- Found by: an independent test of the operator's tools
- Cases: `replacing.py bring_home_leaves_a_file_behind_a_rename`

**How it shows.** The abandoned side renamed `m` to `manual`. This side had attached `m/shore.pdf` and linked it. The document moves and the file stays, so the link is broken, with exit 0.

**Cause,** by reading. `OldList` has only the standing lines, and not those of the moves.
