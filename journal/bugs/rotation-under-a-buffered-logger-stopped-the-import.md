# Under `mirror`, a rotation stopped the import of a log that does not end in a line feed

- Class: hang
- State: mended
- Found by: an independent test of the clients
- Test: `so_has_one_whose_logger_stops_in_mid_line`, `and_one_whose_rows_end_in_a_carriage_return_or_begin_with_their_break`

**How it showed.** A program that writes a block at a time stops in mid-line. After three `copytruncate` rotations, up to 862 of 1,349 rows were in no document, and others stood twice. They were still in the files.
A log whose rows end in a carriage return waited for its archive for good. If each row began with its line break, every archive kept all older rows.

**Cause.** `rotation::of` saw a new beginning only in a text that ends with a line break, and split rows only at line feeds. The half line of a file that had been begun anew was imported as an editor's, and then no archive had that line.

**Fix.** A log or an archive may end anywhere. Rows end at either break, and an archive that begins with the old text has it. The half line waits after a rotation, as it does before one. The proof that the old lines are elsewhere is the same.
