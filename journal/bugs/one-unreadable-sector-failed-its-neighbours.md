# One unreadable sector failed 64 pages, more than parity can mend

- Class: lost
- State: mended
- Found by: the audits of 0d7b917
- Cases: `one_unreadable_sector`
- Test: `one_unreadable_sector_does_not_take_its_neighbours_with_it` in `crates/node/src/disk/tests/failing.rs`

**How it showed.** On real ext4, one unreadable sector of the table cost between 2 and 40 of 40 documents.

**Cause.** The kernel fails a read for the whole piece of its cache that has the sector, and the retries went through the same cache. Our
preloaded library failed only the bytes that it named.

**Fix.** After an error that part of the cache is dropped, and each page is read again with read-ahead off. `make test-drive` runs peers on
real ext4 over a drive whose sectors fail.

**Cost.** None.

**Independent reading.** Read, and the case held on real ext4.
