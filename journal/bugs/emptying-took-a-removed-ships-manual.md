# An emptying took the whole of a document that a removed ship was using

- Class: lost
- State: mended
- Found by: an independent reader of the cures
- Test: `a_removed_ship_gets_back_the_whole_of_an_emptied_document_that_it_has_edited` and `a_removed_ship_gets_back_the_whole_of_an_emptied_document_that_it_has_renamed` in `rigs/lab/tests/simulated/emptying.rs`

**How it showed.** A removed ship corrects or renames a manual, which the shore deletes and empties. After its return the manual has only the correction, on the ship too.

**Cause.** An emptying cannot wait for removed peers, and catching up replaced the ship's copy.

**Fix.** `names/rescue.rs` (the rule `HandBackEmptied`). A peer whose work on a document is stranded puts the text aside on its disk, and reports it as an `emptied` loss if an emptying has taken it.
It must do so before it knows: its own stranded names hide the fleet's lines, and an open document can arrive before the names.

**Not chosen.** Waiting for removed peers would let one lost laptop keep every secret for ever.
At first the loss report was all, and a restore still gave a manual of one line. Now the peer also [puts the text back](../putting-text-back.md), once, if nobody else had changed it.

**Cost.** A return that brings renames writes one more copy of each renamed or edited document, until cleanup has passed the return. A return with edits alone usually writes none.
