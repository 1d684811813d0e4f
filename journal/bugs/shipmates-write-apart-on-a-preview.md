# Shipmates did not see each other's edits if the link dropped during a preview

- Class: promise
- State: partly mended
- Cases: none
- Test: `shipmates_go_on_syncing_if_the_link_drops_during_a_preview` and `known_issue_shipmates_write_apart_on_a_preview_with_new_text_beside_a_missing_marker` in `rigs/lab/tests/simulated/crews.rs`

**How it showed.** In the story `preview_drop`, for 15 minutes neither of two members on one network got the other's edits to that document. They came once the link was back.

**Cause.** The preview was made for the laptop that was shut first. Its mate had typed beside text that came and went meanwhile, so it refused a preview that would hide that, and the other hid the mate's changes.

**Fix.** The mate adds the missing markers from its own copy (`with_markers_of`), and takes the preview. A laptop that hides changes tells its shipmates, and takes the markers from their previews.

**Cost.** One pass over both copies, and the preview crosses the site's network once more.

**Tried.** If the preview has newer text just where the marker belongs, neither copy says which comes first, and the two still write apart. The story `preview_drop` rewrites the whole text, so it meets just that,
and still fails (4 runs of 6). There the preview's gap is the missing marker itself, so its place is known. But the markers that were dropped after it are not, and they decide where an insert at it lands.
A guess could show a wrong order, and was not built.
Stranded edits do not pass to or from a preview either.
