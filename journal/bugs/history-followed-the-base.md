# A ship's versions changed when it came home, and a restore deleted its voyage

- Class: lost
- State: mended
- Found by: independent tests of documents, of the operator's tools and of the store
- Test: `a_ships_version_reads_the_same_after_the_shores_edits_have_entered_its_base`, `history_says_what_was_shown_or_that_it_cannot_tell_and_answers_wherever_it_must`

**How it showed.** A version that read "55 psi" later read "4555 psi". On a returning ship, `restore --all` took the voyage out of documents that nobody had changed. Text that came and went on a preview or an old copy was in no version.

**Cause.** Chapters were made from what entered the base, in that order, and then filtered by time.

**Fix.** [History records the visible copy](../history-as-shown.md), in the order shown.
