# An edit was called shown on a peer that lacked its folder

- Class: wrong
- State: mended
- Found by: the audit of d8b544b4
- Test: `a_camp_does_not_say_that_it_shows_an_edit_to_a_folder_that_it_lacks`, and the story `folder_added_at_sea`

**How it showed.** `reach` said `shown: true`, and a socket answered `await`, while a read got `not-held` or `joining`.

**Cause.** A partial peer's version has ids that it never saw, and the answer went by that alone.

**Fix.** `Inspector::shows` is false for a document that is not held, or is arriving. The story was not run again.
