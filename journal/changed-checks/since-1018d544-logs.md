# Changed checks: entries of a log

| Check | Change | Why |
|---|---|---|
| `a_line_that_lands_under_anothers_new_heading_is_a_conflict`, `a_section_that_both_append_with_more_is_a_conflict_and_two_entries_of_one_form_are_none` | They put their text at the end by a patch, and not by an append. Their demands are the same. | An append is now [an entry](../log-entries.md), which must not conflict. |
| The known issues in `undo.test.ts` and `tab.test.ts` | They are ordinary tests. The second demands that the other tab's edit is sent first. | Both are mended. |
| Browser tests that type on an empty last line, or press F2 behind an open one, in `access`, `conflicts`, `dragging`, `odd-text`, `restarts`, `typing` and `unsaved` | The text that they demand ends with a line break. It is as exact as before. | The first key now brings that break. |
| `two people type at the same place at once, and each sentence stays whole` | They type behind "Log: ", and not on an empty last line. | There each would get a line, and they would no longer share a place. |
