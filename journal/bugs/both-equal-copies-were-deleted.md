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

**With one seal.** The third peer's link may drop between a restore and its seal. So an equal text of another stream, right beside a sealed copy, counts too, unless the edit is a single key. That guess only types anew.
The test is `a_copy_that_a_person_leaves_is_typed_anew_though_the_seal_of_either_has_yet_to_come`, without peers: in the simulator, the seal came with its text at each of five sizes.
