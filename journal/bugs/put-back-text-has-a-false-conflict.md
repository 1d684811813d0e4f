# A correction in text that was put back has a false conflict

- Class: wrong
- State: mended
- Found by: an independent test of the fixes to emptying
- Cases: none
- Test: `a_correction_in_text_that_was_put_back_is_no_conflict`

**How it shows.** A removed ship makes 45 into 55, and puts the emptied document back. "55" is then a conflict whose only side is the whole line and more. To settle with that side doubles the words around it.

**Cause.** The ship's seal named the old ids of its neighbours, which were gone.

**Fix.** Each author moves its seals over to the new ids, by the notes of `retyped.rs` (`seals/put_back.rs`).

**Cost.** Once a fleet has such notes, an author reads them at each review of its seals. The false conflict shows until that author has had the notes. The test allows ten seconds from then.
