# A write-off waits for a holder that reaches only a shipmate without its folder

- Class: hang
- State: open
- Found by: a second reading of [the fix for a loss](write-off-takes-what-a-partial-peer-holds.md)
- Test: `a_write_off_waits_for_a_holder_that_reaches_only_a_shipmate_without_its_folder`, which demands the wait. `known_issue_a_folder_does_not_pass_through_a_shipmate_that_lacks_it` is expected to fail

It breaks F1 and S2: all are in contact, and the fleet needs a person. Nothing is lost while it waits.
After `restore-council`, the holder [puts its text back](forced-write-off-took-an-absent-peers-text.md).
`a_holder_beneath_a_shipmate_without_its_folder_puts_back_what_a_forced_write_off_took` shows that.

So the wait could end by itself, as the operator's order ends it. But a holder puts back only text. Its plain deletes and renames stay undone, as
`a_ship_is_told_of_the_text_that_a_write_off_has_brought_back` shows, so a fleet would undo saved edits that a sound member in contact has. The wait is the lesser fault.

A cure would have the shipmate pass on a folder that it does not hold. That is not tried.
