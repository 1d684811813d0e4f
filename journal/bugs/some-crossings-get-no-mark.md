# Some edits that cross get no conflict

- Class: wrong
- State: partly mended
- Found by: an independent reading of the project's record
- Cases: none
- Test: `a_line_that_one_moves_and_another_deletes_is_a_conflict`, `so_is_one_that_crosses_a_gateways_edit_which_no_checkpoint_proves_to_have_been_stuck`, `known_issue_a_shipmates_delete_that_was_stuck_for_seconds_passes_for_live_typing`

| How it showed | Cause | State |
|---|---|---|
| A short line that one moved undid another's delete. | A line's checksum stands in for its first eight characters, so only those of twelve had one. | Mended. A short line's takes two. |
| Two people each deleted a letter of one word, 15 s apart, while a thin link held the first up. | Only a checkpoint could prove that, and the edit got through before the next. | Mended for a gateway, whose one link says whether it has taken the edit. |
| The same, on another laptop of the ship. | Nobody tells it what has left the site. | Open. To take every such change for a crossing [was tried](../seals-when-behind.md#when-is-an-edit-in-contact-late), and marks a colleague's ordinary correction. Numbers, replacements and most inserts have other proof. |
| Each side deleted the text around the other's change. | Only the prompt author's wording knows its words. | It is marked once that author is in contact. To publish such wordings [was tried](../seals-that-leave-early.md#two-later-attempts). |

**Cost.** A gateway whose neighbour takes over ten seconds to confirm an edit may mark a colleague's correction of that sentence needlessly.
