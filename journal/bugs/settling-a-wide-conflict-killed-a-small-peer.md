# To list, preview or settle a conflict of some megabytes killed a peer of 256 MiB

- Class: crash
- State: mended
- Found by: independent tests of the clients, and of an earlier fix
- Cases: `large_texts.py settling_a_wide_conflict_kills_the_peer`, `large_texts.py listing_a_conflict_of_three_sides_kills_the_peer`
- Tests: `a_wide_conflict_is_settled_in_a_few_times_its_text`, `a_passage_of_megabytes_still_shows_the_one_word_that_changes`, `the_chunks_are_short_and_make_the_same_json`

**How it showed.** Apart, two peers each replace a text of 5 MB. A preview or a settlement of that conflict took 300 MiB. With three sides of 7.5 MB, so did the list.

**Cause.** Both listed every word of the passage and of each side, at 16 bytes a word and 16 a space. The settlement's edit then worked out the sides again.
A list was in memory as a cache, as a copy of that, and as JSON in a buffer that doubled.

**Fix.** Over 1 MiB, texts are compared in blocks whose ends go by their content. A preview then compares the words of the blocks that differ, off the peer's thread.
A settlement treats a conflict of over 200,000 characters as it does a crowded one. A list of over 2 MiB is not cached, and is written as the client reads it.
With sides of 7.5 MB, a preview now peaks at 134 MiB, a settlement at 189, and a list of three sides at 144.

**Left.** That settlement took 1.5 s on a crowded machine, and to delete a conflict of 14 MB took 3 s. Both run on the thread.

**Cost.** Such a settlement types whole blocks anew, of some hundred bytes. If a restore brings that conflict back, it has no sides; none could be chosen before either.
A preview shows a stretch of over 1 MiB in which every block differs as replaced whole.
