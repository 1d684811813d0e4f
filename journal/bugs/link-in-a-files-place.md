# A link in a mirrored file's place replaced its document

- Class: lost
- State: mended
- Found by: an independent test of everyday habits
- Cases: none
- Test: `a_link_in_a_files_place_is_named_and_not_read` in `crates/daemon/tests/processes/habits.rs`

**How it showed.** `ln -sf tuesday today` gave `today` the other document's text.

**Cause.** `mirror` kept a path that the walk had left out, and followed links.

**Fix.** Only paths of the present walk are read. The document waits for its place, and is named. To give it a second file beside the link was tried, and doubled its text when an editor saved over the link.
