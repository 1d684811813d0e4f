# The side of one who corrected a line just after adding it never came

- Class: wrong
- State: mended
- Found by: `web/tests/keys.test.ts`, in one run of twenty on a busy machine
- Test: `a_prompt_author_who_corrects_a_line_that_it_has_just_added_has_a_side`

**How it showed.** The shore adds "120 Nm", and seconds later makes it "135". A ship that was cut off in between makes it "140". The conflict had only the ship's wording, for good, and offered no choice.

**Cause.** The correction went on with the pending seal of the new line, which stayed that of a log's entry. Wordings of entries are not kept, so there was nothing to answer with.

**Fix.** An entry's wording is kept if its author has replaced some of it.

**Cost.** An entry that was typed with a backspace now takes a line on its author's disk, for 30 days.
