# A line landed in another's log entry unmarked, while sound entries were a conflict

- Class: wrong
- State: mended
- Found by: an independent test of the page, and one of all features under faults
- Cases: `appended_entries_are_a_conflict`, `k34_lines_typed_upwards_interleave`
- Test: `a_line_that_lands_under_anothers_new_heading_is_a_conflict` in `rigs/lab/tests/simulated/conflicts/crossings.rs`

**How it showed.** A correction to one's own entry came to stand under a colleague's heading. Lines that two people typed upwards alternated. But a colleague's whole entry between two of one's own was a conflict, whose only side lacked it.

**Cause.** A seal of added lines demanded that they stand in a row, and nothing of what stood around them.

**Fix.** Others' whole lines may come between. The seal breaks if lines come under another's new heading (`seals/entries.rs`), or between a line and the one above which its author had just put it.

**Cost.** The text is marked, and not put in order. One-line entries that two people each add at the top of a list are a conflict if they alternate.
