# A removed ship's edit to a document that was given up got no report, and its sound disk was blamed

- Class: wrong
- State: mended
- Found by: the check from outside
- Cases: none
- Test: `a_removed_peers_edit_is_reported_whenever_its_document_is_given_up` and `a_give_up_does_not_blame_the_disk_of_a_member_whose_edit_was_in_no_cut` in `rigs/lab/tests/simulated/giving_up.rs`

**How it showed.** In the story `give_up`, seeds 626370794, 272215437 and 767530333, a removed ship had an entry in a document that was given up before the entry was home. It got no report. Its text was in the
loss of kind `given-up`, but two more losses said "read from a damaged disk" and "Saved here, and then damaged", of a disk that was sound. A member that was only cut off was told the same.

**Cause.** A give-up dropped the stranded changes, the journal and the changes that awaited a look, and reported none of them. It kept their receipts, so the next audit took them for
damaged. And it handed back any second copy of the text as a loss of kind `text`.

**Fix.** Each edit that is owed a report gets its final one first: `refused`, with its text, or if a cut has it, `unchecked` or the conflict that is known. Their receipts go. Every copy is a loss of kind
`given-up`. The words for a loss of kind `text`, which a write-off makes on sound disks too, no longer say that this disk was damaged.

**Cost.** None.

**Independent reading.** On real peers, a removed crew read of the give-up with no council in reach, typed on, and one was killed. Each old edit was `refused` once and for good, the new one was `exact`, and no disk was blamed. Nothing was found.
