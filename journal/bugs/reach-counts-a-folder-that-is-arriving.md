# An edit is said to have reached another site, while its folder is still on the way there

- Class: promise
- State: mended
- Found by: an audit of folders. Seen on real peers three times in three, and not without the trigger. Two runs that imported after the camp had joined did not show it, probably since its cut lacked the text.
- Cases: none
- Test: `a_camp_whose_folders_are_arriving_is_no_copy` in `rigs/lab/tests/simulated/folders.rs`, which was not seen failing

**How it showed.** A base with `--up-kbit 64` imports 2 MB as `crew/big`. A camp then joins with `--folders ice`, and the base rightly says that its edits have not reached another site.
The camp runs `folders add --all`. Six seconds and 45 kB later the base says "They have reached another site", while the camp answers `joining` for the document.
The only copy is on the base until the folder has come, which can take days. That is just when someone prepares to give the base up.

**Cause.** Joining makes the selection whole at once, and the next subscription lists every id of the held cut. `Link::has_delivered` goes by any neighbour whose selection is whole,
though it has only the names of the documents that are arriving.

**Fix.** A link counts only if the roster too says that its neighbour holds all. That stays false until the last base has come.
