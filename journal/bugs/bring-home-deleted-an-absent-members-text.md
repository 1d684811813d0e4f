# After `bring-home`, the fleet deleted an absent member's text on its return

- Class: lost
- State: mended
- Found by: an independent test of [the fix before](bring-home-let-old-text-come-back.md)
- Cases: none
- Test: `an_absent_members_text_outlasts_an_emptying_or_a_retyping_that_is_held_back` in `rigs/lab/tests/simulated/bringing_home.rs`

**How it showed.** A member wrote a line that reached only one other laptop, and was shut. That laptop forked, and emptied the document from its trash, or typed it anew. `bring-home` held that back, as it should.
Yet when the member returned, its line was deleted everywhere.

**Cause.** All ids that only the folder had had, and no longer showed, were to be deleted on arrival. They make no step here, so nothing held them back.

**Fix.** They are deleted on arrival only if no step of their document is held back, and that cannot have been emptied.

**Cost.** In such a document, a carrier can again bring back text that a person deleted on the abandoned side. The folder does not say where deleted text stood, so the doubt covers the whole document.
