# Undoing a wipe brought back a step that a ship had deleted

- Class: lost
- State: mended
- Found by: an independent test of conflicts
- Cases: `restore_undoes_a_ships_deletion`, `k29_invented_word_has_no_conflict`
- Test: `undoing_a_wipe_does_not_undo_anothers_delete_in_silence` in `rigs/lab/tests/simulated/conflicts/crossings.rs`, and `an_undone_delete_is_marked_though_its_author_has_also_replaced_the_next_line` in `rigs/lab/tests/simulated/conflicts/sides.rs`, all of `neighbours.rs` beside that, and `nor_a_delete_beside_lines_that_its_author_had_just_added`

**How it showed.** The step was back on every peer, with no conflict. So was a last line that one person deleted and another pasted anew.

**Cause.** All that the ship's seal named was gone, which counted as harmless. At the end of a text, anything that followed passed for appended entries.

**Fix.** Either author publishes a dispute, if new text stands where the passage's markers are, or both have deleted the end of the text (`seals/retyping.rs`).
Cleanup can take the markers within seconds, and 106 of 20,000 seeds of `fuzz --crossings` failed. Without them, it now goes by a shared end of the text, or by the same words in the new lines.

**Cost.** It shows only once one of the two authors is in contact.

**More causes**, which the oracle found once it drew undo, removals, metered links and several changes by each author:

| Cause | Fix |
|---|---|
| An undo of a wipe was sealed as added lines, which undo nothing. So was one that came with `passages`, since the peer dropped its `undo`. | Every undo is sealed as a replacement. |
| A peer that was not fresh removed its seal, all of whose characters were gone, before anyone had compared it. | It stays while a rival seems to have typed that text anew. |
| A prompt edit took over the seal of its author's late one, and published nothing. | It is late too. |
| A paste over several words passed for live typing. | Its seal is published if another's change names what it deleted. Counting pastes amid typing too filled the link of `small-and-busy`. |
| Lines that were added afterwards stood between the new text and the markers. | They are passed over. |
| A seal was mended over a neighbouring line, though its mender had deleted the sealed lines before. | It is not mended. |
| The deleted line was the last of a section that was pasted anew. | Its deleter objects. |
| Cleanup had taken the markers, and the paste had been edited since. | Any of its author's notes of replaced lines gives the place. |
| In a short outage, a key took over the published seal of a paste, and published nothing. | That key is late too. |
| A returning ship dropped the seal of its delete before the rival had seen it. | It stays once a newer checkpoint has come. |
| A seal was mended over a neighbouring line, though one author had also deleted by keys in the line that the other had typed anew. 38 of 96 such crossings were unmarked. | It stays broken if a seal or a wording shows such a delete (`have_changed_one_line` in `seals/neighbours.rs`). Wordings that have been published as answers count too. |
| The delete was beside lines that its author had just added. Those kept its wording in place, away from the new text. | A wording counts as gone if its words are, and only its author's own text is left beside them. That text is passed over. Without the first condition, a delete within the added lines was disputed too. |
