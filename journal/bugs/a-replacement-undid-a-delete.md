# A replacement brought back text that a colleague had deleted

- Class: wrong
- State: mended
- Found by: independent tests of the core, of the clients and of the record
- Cases: `edits.py replacement_undoes_a_delete`, `recorded.py paste_brings_a_deleted_paragraph_back`, `clients.py paste_undoes_a_delete_of_a_line_that_recurs`, `replacement_undoes_a_delete_of_all_its_text`, `long_paste_undoes_a_crossing_delete`
- Test: `a_paste_is_refused_rather_than_type_over_a_delete_that_it_has_not_seen`, `no_unchanged_line_is_typed_anew_however_many_lie_between_changed_ones`, `nor_are_the_other_words_of_a_text_in_which_each_line_is_corrected`, `a_replacement_of_a_line_that_has_been_deleted_is_refused`

**How it showed.** A deleted line was back on every peer, after a patch that replaced just that line, or a text in which the line recurs, or a text with over 2,000 changes.

**Cause.** The test for deleted text was made for each gap between kept stretches. With nothing kept it was skipped, and a line that was paired with its twin moved the typing to another gap.
Beyond 2,000 kept stretches, the shorter ones were typed anew.

**Fix.** A replacement whose range has lost anything since its base is refused if it types anything. No unchanged line is typed anew, nor the words of lines that are only corrected: an edit that would need over 12,000 splices for that is `too-large`.

**Cost.** A paste gets 409 also if it has left the deleted text out itself, and adds something elsewhere. A paste with changes in over 12,000 places must be sent in parts.
Beyond [the edit's budget](one-edit-froze-the-peer.md), a single changed line keeps only its ends. A crossing delete within that line is then undone, under a conflict.
