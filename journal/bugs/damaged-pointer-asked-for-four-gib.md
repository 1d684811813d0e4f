# One damaged pointer in a table without parity made every start ask for 4 GiB

- Class: crash
- State: mended
- Found by: the audits of 0d7b917
- Cases: `table_asks_for_four_gib`
- Test: `no_damaged_pointer_has_redb_ask_for_more_than_the_file_has` in `crates/node/src/disk/tests/failing.rs`

**How it showed.** On a laptop with 2 GiB to spare, every start aborted.

**Cause.** A pointer in redb's tree gives its page's size, and redb fills that much memory before it asks for the bytes.

**Fix.** A table that may be damaged is opened only in memory, with redb's check on opening, which follows no pointer from a page that it has not
verified. One that fails is read by [a reader of our own](one-page-past-parity-cost-the-table.md), which bounds every page.

**Cost.** None.

**Independent reading.** Read, and tried with the 6,000 spoilt tables of [the next bug](one-page-past-parity-cost-the-table.md). None aborted.
