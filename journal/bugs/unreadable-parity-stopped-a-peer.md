# An unreadable last sector of the parity stopped a peer for good

- Class: hang
- State: mended
- Found by: the audits of 0d7b917
- Cases: `unreadable_end_of_the_parity`
- Test: `a_parity_that_cannot_be_read_is_made_anew_in_whole_pages` in `crates/node/src/disk/tests/failing.rs`

**How it showed.** The peer saved nothing, also after a reboot, while the doctor said that the next start would mend it.

**Cause.** The file's last page was short. To write part of a page the kernel must read the rest, so the write that would heal it failed.

**Fix.** The file has only whole pages. If any cannot be read, a new file takes its place.

**Cost.** The files' format is 6.

**Independent reading.** Read, and the case held on real ext4.
