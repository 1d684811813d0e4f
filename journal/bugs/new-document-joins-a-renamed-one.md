# A ship's new document joins one that once had its name

- Class: wrong
- State: open
- Found by: an independent test of documents
- Test: `known_issue_a_new_document_joins_one_that_was_made_under_its_name_and_renamed_meanwhile`

**How it shows.** The shore writes `draft`, and renames it to `manual`. A ship that has heard of neither then writes its own `draft`. Its text ends up in the manual, marked as a conflict of first texts. No text is lost.

**Cause.** A new document's identity comes from its name alone, so that two sites which both begin today's log get one document.

**Why it is hard.** The ship cannot tell the two cases apart when it creates the document, so one of them needs a repair afterwards. Nor does anything but the clocks tell this history
from one in which both began the log, and the shore then renamed it, where the ship's text is meant to follow.
`a_rename_leaves_the_same_edits_whether_a_ship_began_its_document_before_or_after_it` plays both, and each peer holds the same ids and texts. So whatever a peer does is wrong in one of them, unless it trusts two laptops' clocks.

**Tried.** To part the two always would be right often enough. A rename could name the first texts that it has seen, and the author of any other could move its text to a new document.
`to_move_a_ships_text_out_of_a_renamed_document_strands_a_shipmates_correction` plays that move by a client's edits. A shipmate that is shut has made "Depth 12 m" into "Depth 3 m".
Without the move the fleet reads 3. With it the new document reads 12 for good, and a stray "3" stands in the manual. A marked conflict would become a wrong figure, so it was not built.
To let such edits follow would take a change that names one document and lands in another.
