# Shipmates did not see each other's edits if the link dropped during a preview

- Class: hang
- State: partly mended
- Found by: the check from outside
- Cases: none
- Test: `shipmates_go_on_syncing_if_the_link_drops_during_a_preview`, `a_laptop_gets_no_preview_while_a_shipmate_that_has_seen_more_is_out_of_contact` and `known_issue_shipmates_write_apart_on_a_preview_with_new_text_beside_a_missing_marker` in `rigs/lab/tests/simulated/crews.rs`

**How it showed.** In the story `preview_drop`, for 15 minutes neither of two members on one network got the other's edits to that document. They came once the link was back.

**Cause.** The preview was made for the laptop that was shut first. Its mate had typed beside text that came and went meanwhile, so it refused a preview that would hide that, and the other hid the mate's changes.

**Fix.** The mate adds the missing markers from its own copy (`with_markers_of`), and takes the preview. A laptop that hides changes tells its shipmates, and takes the markers from their previews.

That fails if the preview has newer text just where the marker belongs, since neither copy says which comes first. The story rewrites the whole text, and still failed in 4 runs of 6.
So no preview is made for a laptop while a member of its site is out of contact that has acknowledged a later checkpoint than it holds.

**Cost.** Such a laptop waits for the whole net change, markers and all, before an open document shows the shore's edits. Lending takes one pass over both copies, and the preview crosses the site's network once more.

**Tried.** The shore cannot know what a shipmate saw after its last acknowledgement. If that one typed beside such text, and the shore did too, the two still write apart: a guess could show a wrong order, and was not built.
To refuse a preview whenever any shipmate is off would take it from most ships. Stranded edits do not pass to or from a preview either, nor do changes pass through a peer whose preview its neighbours refuse (voyage 7312617).
Voyage 969515118 at 9379d75d is the same: one of three laptops took a preview, the other two refused it, the link dropped, and the tree joined those two only through the first.

**Independent reading.** `with_markers_of` was read against the rule for the scan, and no wrong order was found. On real peers with three laptops aboard, [the third could be left out](third-shipmate-gets-no-lent-markers.md).
The rule that withholds a preview is the reader's own, and has had no reading.

A second reader read that rule, and ran only its test. It delays an open document and never withholds it, and a preview that has partly crossed is given up if a shipmate falls silent.
It does not count a shipmate that is removed, which can therefore still write apart in the same way.
