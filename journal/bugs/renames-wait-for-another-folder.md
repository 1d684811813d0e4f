# After a folder was added at sea, nothing could be renamed or deleted

- Class: promise
- State: mended
- Found by: the audit of d8b544b4
- Test: `only_the_names_in_a_folder_that_is_yet_to_come_wait_for_it`, and the story `folder_added_at_sea`

**How it showed.** `mv` and `rm` in a folder that was held answered `joining` until the link was back.

**Cause.** Every change to the names waited until all chosen folders were joined.

**Fix.** A change waits only for the folders that it names. Emptying the whole trash, and moving a folder to the top, still wait for all.
