# Damage could leave an order obeyed, and its secret in the files

- Class: security
- State: mended
- Found by: the oracle of history
- Cases: seed 254, with three documents
- Test: `history_says_what_was_shown_or_that_it_cannot_tell_and_answers_wherever_it_must`

**How it showed.** No version had the secret, but a file did, for good.

**Cause.** The record that has the files rewritten, and the chapter that says that the order is obeyed, were two frames. Damage took only the first.

**Fix.** They are one frame, so the next start obeys the order again.
