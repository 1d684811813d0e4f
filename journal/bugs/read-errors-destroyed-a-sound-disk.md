# Read errors that passed made a peer replace its table and empty its logs

- Class: lost
- State: mended
- Found by: the audits of 0d7b917
- Cases: `passing_read_errors`, `passing_read_errors_at_a_start`
- Test: `read_errors_that_pass_leave_the_table_and_its_parity_as_they_were`, `read_errors_that_pass_do_not_empty_the_logs` in `crates/node/src/disk/tests/failing.rs`

**How it showed.** A drive answered reads with EIO for 30 s, and no byte was damaged. The peer lost all 200 documents.

**Cause.** Any page that failed three reads was taken for zeros. A start then wrote parity for those zeros, copied out what was left of the
table, and emptied logs that seemed to have lost their commits. A log whose sync had failed was even written back with those zeros.

**Fix.** A read says which pages failed. A start goes on without one only if parity or the copy stands in for it, or if the same pages have
failed for five minutes while the disk gave most others. Until then the peer says that its disk is failing. A table that is in doubt is
tried in memory first. Whatever is given up is set aside as it was found: the table with its parity, or the logs.

**Cost.** A peer with lasting read errors that get past parity saves nothing for five minutes. One whose bad pages keep changing, or
outnumber the good ones, waits for a person: `doctor --salvage` takes out what can be read.

**Independent reading.** Both cases held on real ext4. In 4,059 trials, errors came and went during three starts after a crash, most with a
damaged page or no parity besides. Nothing was lost or set aside. By reading, they could do harm if the parity is also of another day. The log that was written back with zeros now has a test,
`a_log_that_is_written_again_keeps_the_pages_that_cannot_be_read`. The small files had [two](read-error-undid-an-edit-of-the-settings.md) [siblings](unreadable-key-ended-the-process.md).
