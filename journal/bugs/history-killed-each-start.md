# The history of a small document killed a small laptop at each start

- Class: crash
- State: mended
- Found by: an independent test of the system's limits
- Cases: `history_of_a_small_document_kills_each_start`
- Test: `a_table_that_is_written_anew_is_recorded_shelved_and_read_a_few_megabytes_at_a_time`, `a_telling_that_is_cut_into_chapters_reads_the_same_wherever_a_crash_ends_it`

**How it showed.** A table of 200 kB was written anew 280 times. A follower with 256 MiB aborted, and so did each later start.

**Cause.** A journal went to history whole and became one chapter. Shelving and reading loaded all of a document's records at once.

**Fix.** All of that now goes [a megabyte at a time](../history-under-strain.md). The follower peaks at 69 to 73 MiB, where it took 304.
A long frame of an earlier build is still loaded whole, but only if the system has the memory, and not soon after a kill during that.

**Cost.** Each chapter takes a checksum of the text.
