# After cleanup, a document could take over five times its text

- Class: promise
- State: partly mended
- Found by: the audits of 0d7b917
- Cases: `table_takes_five_times_its_text`
- Test: `an_open_document_gives_its_history_back_at_rest` and `an_open_document_that_was_typed_letter_by_letter_takes_under_three_times_its_text_at_rest` in `rigs/lab/tests/simulated/memory.rs`; `a_table_whose_every_comma_was_replaced_takes_under_four_times_its_text` and `letters_that_were_each_typed_at_a_random_place_take_under_three_times_their_text` in `crates/text/tests/memory.rs`

**How it showed.** A table of 1 MB whose every comma was replaced took 5.4 MB. In the stories `steady_churn` and `thin_churn`, 2 kB of text took 95 kB, and 20 kB took 148.

**Cause.** An open view kept up to 96 kB of history for clients' patches, for good. And where old and new characters take turns, each is a run, whose counter was as wide as the distance between the two.

**Fix.** A history that is over 4 kB and a quarter of its text is given back once the text has stood still for two minutes, as a view in disuse always was.
A leaf at rest leaves the gap between its counters out, so the table takes 3.6 times its text.

**Cost.** A patch to a text that was replaced over two minutes ago can get `base-too-old` while the document is open, as it could while it was not. A leaf takes two bytes more. The store's format is 15.

**Letter by letter.** Letters that were each typed at a random place still took 7 times their text. Each has an id that a later edit may name, and we had reckoned that no layout which can be edited gets that under three.
But a view at rest need not be edited. One that is clean and takes over three times its text is now packed as its compact snapshot after two still minutes, or at once if it is small and loaded for a read. Those letters then take twice their text. It is unpacked when it is used.
That costs a pass through its runs at each read of a small one, and at the first use in two minutes of a large one.

**Left.** Until it rests, and if it takes over 16 MiB, the multiple that holds is [16](../../docs/text.md#in-memory).

**Independent reading.** 50,000 random leaves came back from packing as they were, and 360,000 forged snapshots were refused or worked. By reading, no typing is lost or doubled with the history: a retry
finds its receipt first, the page then places its typing by id, `import` merges again, and no other command sends a `base`. We had counted 15 bits a letter, as if all ids were as likely to stay, and called that a proof.

**At d8b544b4** the case's table took 4.27 times its text, which is 5 kB over its bound. That is not traced.
