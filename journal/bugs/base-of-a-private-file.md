# Every user could read the base of a private file

- Class: security
- State: mended
- Found by: the audits of 0d7b917
- Cases: `base_of_a_private_file`
- Test: `a_base_is_as_private_as_its_file` in `crates/daemon/tests/processes/files.rs`

**How it showed.** A file with mode 600 was imported, and its whole text was in a base with 644.

**Cause.** Bases went by the umask.

**Fix.** A base has mode 600, unless everyone can read its file and enter the folders above that.

**Cost.** A file that is shared with a group has a base that only its owner can use.

**Independent reading.** The fix was read, and its cases were run again and held. No new attack was run.
