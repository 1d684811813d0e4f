# A choice deleted, doubled or brought back a line that only one side had changed

- Class: lost
- State: mended
- Found by: an independent test of the clients
- Cases: `choice_undoes_a_corrected_row`, `choice_undoes_two_edits_and_doubles_a_line`, `choice_deletes_a_line_added_further_up`, `choice_deletes_one_of_two_added_lines`, `choice_swaps_a_new_line_for_a_deleted_one`, `choice_doubles_a_moved_line`, `choice_deletes_an_appended_row`
- Test: `no_choice_touches_a_line_that_nobody_disputes` and `nor_does_one_after_a_gap_in_ids_or_a_mended_seal`

Two laptops made two or three edits of whole lines near each other, in one outage. One made "81" read "18", and the other only deleted the row above. The second's side put "81" back, and left no conflict.

| Cause | Fix |
|---|---|
| The last check let a sentence go for any other that the rival lacked, even an old one. It never asked what comes back. | It asks [who changed each sentence](../a-last-check-of-each-choice.md#who-changed-what). |
| A corrected line came back though the rival had moved it. | The choice is withheld if a rival has typed such a line within 5,000 characters. |
| A dispute over text that was typed anew offered its author's side unchecked. | That side is partial unless the passage reads so. |
| A mended seal looked like the delete of a moved line, so its author's side was to delete that line. | A seal that was mended, names several lines or ends the text proves no such delete. |

**Cost.** Fewer conflicts offer a choice. The design's page has the numbers, and what is left.
