# An author that had dropped the folder never listed its lost attachment again

- Class: lost
- State: mended
- Found by: an independent reading of the manual
- Cases: none
- Test: `a_lost_line_is_listed_again_though_its_author_has_dropped_the_folder`

**How it showed.** A write-off, a restored council or a given-up table took a file's line. Its author still had the bytes, and nobody listed them.

**Cause.** An author notices a lost line by looking in the folder's table, which this one no longer holds.

**Fix.** After each such event it writes the first lines of the files that it cannot see into the table that every peer has. The leader lists those of which no table has a trace, and clears the offers.
The test has real keepers on a model of the tables. It has not been run on real peers.

**Cost.** About 200 bytes to every site for each such file, once for each event.
