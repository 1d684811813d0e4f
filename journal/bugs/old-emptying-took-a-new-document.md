# An old emptying deleted a returning ship's new document

- Class: lost
- State: mended
- Found by: independent tests of the operator's commands and of the promises
- Test: `an_old_emptying_spares_a_new_document_with_the_same_name_and_text` in `rigs/lab/tests/simulated/emptying.rs`

**How it showed.** On real peers, the shore made `checklist`, deleted it and emptied the trash. A removed ship made its own `checklist` from the same template. On its return the text left every peer, and its report said that it had kept its place.

**Cause.** The line of an emptying stays for ever, and knew the doomed text only by how it read. The leader deleted whatever read the same, at any later time.

**Fix.** A trash line also has a hash of the characters' first ids (the rule `EmptyOnlyWhatWasSeen`). The ship's document is in the trash, marked as edited, and every peer warns of it.
A list of the ids themselves was considered. It takes 25 bytes for each start of each author, for ever, and the only question is whether the two sets are equal.

**Cost.** 17 bytes a line. An emptying by an older build that is still pending at the upgrade names no ids, so its document comes back to the trash as edited, and must be emptied again.
