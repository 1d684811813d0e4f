# One failed `open` hides a sound attachment until a restart

- Class: hang
- State: mended
- Found by: an independent test of attachments and parcels
- Cases: `one_failed_open_hides_the_only_copy`
- Test: `a_read_that_fails_once_hides_no_file`

**How it shows.** A peer is out of descriptors during one read. Its only copy is called damaged, and is neither read nor sent.

**Cause.** Any error counted as damage, and a part was never examined again.

**Fix.** A blob that cannot be opened stays whole, and is tried again. One whose reads fail is fetched again as before, and is also examined again, at pauses that double.
