# With a flipped bit in `format`, another version's data was changed

- Class: promise
- State: mended
- Found by: a tester of the operator's tools
- Cases: none
- Test: `another_versions_data_is_left_alone_though_its_format_file_is_damaged` in `crates/node/src/disk/tests/mod.rs`

**How it showed.** The start refused a folder of 0d7b917, and said that nothing was changed. But the old program then refused it too.

**Cause.** The file was written again, and the table mended, before the store's head was read.

**Fix.** If the file is damaged, the head is first read without writing.

**Cost.** Such a start opens the store twice.

**Independent reading.** Started a real peer with a damaged `format` alone, and with its table missing, empty, cut short or overwritten at the head, with no table or parity, and with no logs. All seven came back with the text.
