# A small file that could not be put right ended the start

- Class: hang
- State: mended
- Found by: an independent test of the store
- Test: `a_file_that_cannot_be_put_right_is_read_from_its_spare_until_it_can` in `crates/node/src/folder/spares.rs`

**How it showed.** With an empty `contacts.json` on a full disk, the peer exited and served no reads (F9). So it did on a read-only volume after `chmod -R a+rX`.

**Cause.** A start took any failure to mend a file, or its permissions, as fatal.

**Fix.** It warns, and goes by the spare's text. The next write of that file, or the next start, puts it right. Permissions on a read-only volume get a warning too: to exit would not have hidden the files.
