# One damaged pointer in a table without parity made every start ask for 4 GiB

- Class: crash
- State: mended
- Cases: `table_asks_for_four_gib`
- Test: `no_damaged_pointer_has_redb_ask_for_more_than_the_file_has` in `crates/node/src/disk/tests/failing.rs`

**How it showed.** On a laptop with 2 GiB to spare, every start aborted.

**Cause.** A pointer in redb's tree gives its page's size, and redb fills that much memory before it asks for the bytes.

**Fix.** A table that may be damaged is opened only in memory. As each of its pages is read, any pointer in it to a page larger than the
file is made one that redb refuses. That takes knowing where redb keeps pointers, which the test checks against the real library. redb's own
check on opening would not do: it does not guard the salvage that follows.

**Cost.** None.
