# A last row that `import` had corrected ran into a colleague's new one

- Class: wrong
- State: mended
- Found by: an independent test of the clients
- Test: `a_corrected_last_row_keeps_its_line_end_when_a_colleague_appends_one_and_deletes_it`, `so_is_one_in_the_last_line`

**How it showed.** While apart, one person corrected the last row of a table by a file. Another appended a row, and deleted the one before. It read `11:00,18,SW12:00,20,S`, under a conflict.

**Cause.** An import left the document's last line end in place, and typed none. The other's delete took that one. [It had been kept](../import-by-lines.md#wrong-guesses) because a late word behind the new line passed for a log's entry.

**Fix.** That rule is deleted, so each line is typed with its own end. Seals no longer need it: on three real peers, 42 late edits met an import of the last line, with either author at sea, and 39 were marked.

**Cost.** The other three had begun a new line at the end of the old one. That line now stands whole below an empty one, with no conflict. All 42 were marked before.
