# One WebSocket message took a gigabyte

- Class: crash
- State: mended
- Found by: the audits of 0d7b917
- Cases: `one_message_takes_a_gigabyte`
- Test: `a_message_takes_little_more_memory_than_its_size` in `crates/daemon/tests/processes/api.rs`

**How it showed.** To refuse a message of 32 MB took 859 MB of heap.

**Cause.** For `flatten` and `tag`, serde buffers the whole message as a tree, twice.

**Fix.** It is read into a plain struct.

**Cost.** None.

**Independent reading.** The fix was read, and its cases were run again and held. No new attack was run.
