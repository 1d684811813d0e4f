# A short outage turns an append to a new document into a conflict over all of it

- Class: lost
- State: mended
- Found by: an independent test of the fixes
- Cases: none
- Test: `a_colleague_may_go_on_with_a_document_that_was_made_in_a_short_outage`, `a_colleague_may_go_on_with_a_document_whose_maker_has_stopped`, `the_first_seeds_of_logs_pass`

**How it shows.** Six seconds after a document is made, a link drops for ten, and a colleague appends a line. The whole text is then a conflict. The colleague's whole side is only that line, and the maker's lacks it, so either choice deletes text.
It happened to 28 of 160 documents, and to none of 160 that were 45 seconds old. A change to the title under `mirror` does it too.

**Cause.** The seal of a first text takes any other author's text for a rival first text. That is right only if whoever goes on with the text has the seal, and removes it. It could be published later than its text in three ways:
it was in doubt at birth, it was loaded after a restart, or a gateway made it. And a title passed for a new heading under which the colleague's line had landed.

**Fix.** That seal leaves with its text or never. [Log entries](../log-entries.md) has the rest.
