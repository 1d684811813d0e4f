# A person deleted one of two equal copies while a peer deleted the other

- Class: lost
- State: mended
- Found by: an independent reading of the fixes to conflicts
- Cases: none
- Test: `one_of_two_restores_is_left_if_a_person_deletes_one_while_their_authors_delete_the_other`

**How it showed.** Two people restore a document while apart, so a third sees it twice, and deletes one copy by hand. The authors' peers meanwhile delete the other. The document was empty, with no conflict.

**Cause.** A peer deletes the spare copy because the other stands. It cannot know of a delete that is on its way.

**Fix.** The third peer can. If its user deletes from the copy that was to stay, and leaves the spare whole, it types the spare anew in the same commit. The authors' delete then finds nothing.

**Cost.** That copy counts as the third peer's writing. While two peers' settlements or restores are on record, each edit that deletes looks for equal copies.

**What is left.** The third peer must have both seals. If its link drops between a restore and that one's seal, it cannot tell.
