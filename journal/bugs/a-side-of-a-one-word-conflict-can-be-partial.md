# After a removal, a side of a conflict over one word can be partial

- Class: promise
- State: mended
- Found by: `fuzz --crossings`, seed 778000261, which also fails at 5d386a62
- Cases: none
- Test: `a_side_of_one_word_is_whole_though_its_author_answered_before_it_had_all_of_the_rivals_keys`

**How it shows.** One author deletes a text's first word key by key, while a removed ship corrects that word. The word is marked, but the ship's side begins with "…" and cannot be chosen. **Edit** settles it, and nothing is lost.

**Cause.** The ship answered before it had the last of those deletes. An answer has no copy of letters that still stand, and readers prefer it to the seal, which had one.

**Fix.** The answer of one short word keeps its letters.
