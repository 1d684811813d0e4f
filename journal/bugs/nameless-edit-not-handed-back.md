# The checker misses characters that their author deleted after a document had lost its name

- Class: promise
- State: open
- Found by: the fuzzer
- Cases: none
- Test: `known_issue_an_edit_to_a_document_that_has_lost_its_name_is_not_handed_back` in `rigs/lab/tests/simulated/fuzzer.rs`

**How it showed.** Seed 2879991903 at 4dcb0fb. A peer saved an insert that had not left it, and the record of the document's name was damaged. It then deleted four of those characters, and was killed.
The checker finds the insert neither in the text nor whole in a loss.

**Cause.** The checker allows only for deletes from before the damage. The loss has all but the four deleted characters, so nothing is lost.

**Tried.** With that one delete allowed for, the seed passes. The general rule is not written yet.
