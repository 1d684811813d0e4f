# A peer was `confirmed` without stranded text in another branch of the tree

- Class: wrong
- State: mended
- Found by: a reading of the limits
- Cases: none
- Test: `a_document_is_not_confirmed_without_stranded_text_in_another_branch_of_the_tree` in `rigs/lab/tests/simulated/crews.rs`

**How it showed.** A camp restarted while a ship was returning through the same hub. It called a document `confirmed` without the ship's edit (F3).

**Cause.** Word of stranded text went only to the ship's neighbours, and down from there. To send it further would have kept every peer that starts during a return
[unconfirmed in all its documents](unconfirmed-beside-a-slow-return.md), since `confirmed` was one word for the peer.

**Fix.** The word goes along every link of the tree, and a read's `confirmed` is that of its document. A peer notes what is withheld at the moment when it has caught up,
and confirms each of those documents once it is withheld no longer and has come. Its `status` is `confirmed` when all are. A disk that may be old still waits as a whole.

**Cost.** The names of up to 16 documents cross every link when a return strands edits, and again as they come home. With more than 16, a peer that starts meanwhile confirms no document until fewer are left.

**Not chosen.** To use the wider word for `fresh` too would need no second field. But a large return would then have left no document fresh on any peer.

**Wrong guess.** That a neighbour's word would always end the wait. A peer whose only neighbour was retired waited for good: `rigs/lab/histories/left-alone-without-stranded-text.txt`.
