# A rotated log got its old lines back, or stopped crossing

- Class: wrong
- State: mended
- Found by: a trial of ordinary set-ups
- Cases: none
- Test: `a_log_has_only_its_new_rows_after_each_kind_of_rotation` in `crates/daemon/tests/processes/mirror_logs.rs`

**How it showed.** With `compress`, or a log that had been written in one batch, the old lines came back as a conflict. A log that was moved was put back, so its lines stood in two documents.
After `copytruncate`, a logger that does not append left NULs, and its file was refused for good.

**Cause.** A rotation was known only by an open logger or by the old file's number, and only once lines had been seen to be appended.

**Fix.** `files/rotation.rs` looks for an archive by its name, unpacks gzip and zstd, and demands that it begins with all of the base, and was made or moved since. A moved log gets an empty file. NULs at the start are skipped once an archive has what stood there.
The oldest archive loses its lines when it has come to hold those of a newer one. The test runs the real `logrotate` in eight set-ups, for five days each.

**Wrong guess.** That an archive which begins with the base is enough. A log of one line began as an older archive did, so a stale save passed for a rotation: seeds 940000738 and 950001799.

An archive outside the folder, or in another format, proves nothing. The lines then stay, as a conflict.
