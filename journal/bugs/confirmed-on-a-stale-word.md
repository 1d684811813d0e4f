# A laptop was confirmed with 1 of 21 documents

- Class: wrong
- State: mended
- Found by: an independent test of the core
- Test: `a_gateways_word_from_before_an_outage_confirms_nobody`, `a_preview_that_hides_edits_is_not_confirmed`, `an_added_folder_is_arriving_until_its_newest_documents_have_come` in `rigs/lab/tests/simulated/proof.rs`

**How it showed.** A laptop restarted at sea, and was confirmed as soon as the link returned. So was one whose preview hid edits. An added folder passed for held without its newest documents.

**Cause.** Contact with the voters now was put together with a neighbour's word from before the outage. A folder's list has only what the held checkpoint has.

**Mended.** After a start or a sleep a peer asks the voters, with a nonce, for their checkpoint and the ids beyond it, and must have what half of them name. A preview that hides edits holds confirmation up.
A folder is arriving until a neighbour owes nothing. Asking only for the checkpoint would have missed the last half minute, and waiting for the next would have delayed every start.

**Cost.** A round trip to the voters, and up to 128 spans from each. A voter that has more names each stream's newest edits. On a peer with only some folders, the proof covers only the checkpoint. One new slot.
At first the spans went as they are, 1,666 bytes from each overloaded ship. That took `a_link_too_thin_for_the_load_keeps_open_documents_live_and_falling_behind_adds_no_work` to 59 bytes a second, against its bound of 30. Encoded like a cut, the same spans take 208.
