# After a backup was put back, edits that were back were listed as taken out

- Class: wrong
- State: mended
- Found by: an independent test of the operator's tools
- Cases: `operating.py backup_lists_edits_that_are_back`
- Test: `a_holder_that_is_put_back_from_a_backup_does_not_list_what_is_back`

**Cause.** A holder listed all that its disk had dropped, and the operator's answer is removed once it has been carried out.

**Fix.** It drops the edits of which the fleet's notes say that they have been made again.
