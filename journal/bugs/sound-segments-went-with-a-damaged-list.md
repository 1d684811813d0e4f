# Sound segments were deleted because their list was damaged

- Class: lost
- State: mended
- Found by: an audit, by reading
- Cases: `last_copies.py segments_outlast_their_list`
- Test: `the_text_of_segments_whose_list_is_lost_is_handed_back` in `rigs/lab/tests/simulated/segments.rs`, and `segments_stay_while_a_list_cannot_be_read`

**How it showed.** Text that was compacted while a member was away lies in segments. With both copies of their list damaged, a start deleted them, and no salvage had that text.
On a running peer one damaged copy was enough, if another document's base was replaced just then.

**Cause.** `delete_unlisted` took a list that it could not read for an empty one.

**Fix.** A running peer deletes none while any list is unreadable. A start that finds a list damaged, or blobs gone, first reports the text of all unlisted segments as a loss. That is the rule `KeepUnlisted`.

**Cost.** The loss names no document, and its passages are in the order of their ids. It is reported even if a neighbour then mends the document.

**Not chosen.** Joining the segments to the root again. Nothing in a segment says whose it is, and one of a base that was replaced before a crash could fit by chance.
