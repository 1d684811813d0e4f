# Two replace-alls that crossed in contact garbled every number, with no conflict

- Class: wrong
- State: mended
- Found by: an independent test of the clients
- Cases: none
- Test: `two_edits_of_many_patches_that_cross_in_contact_are_marked`, `one_such_edit_may_be_corrected_at_once_and_may_follow_typing`

**How it showed.** Within a round trip, ada made each 45 of a table read 48, and sam 55. With 33 rows or more, all read "5548", unmarked for good.

**Cause.** A change of over 64 edits leaves its seals no trace, since each would hold a copy. Without one they could neither leave early nor prove a crossing.

**Fix.** Nobody types such an edit. It is sealed as an import is: published at once, with the edits of others that it has seen.

**Cost.** One line in the companion for each passage of such an edit, also in contact.
