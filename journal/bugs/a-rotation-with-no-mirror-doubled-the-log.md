# A log that was rotated while `mirror` was stopped stood twice

- Class: wrong
- State: mended
- Found by: an independent test of the clients
- Cases: none
- Test: `a_log_that_is_rotated_while_no_mirror_runs_is_not_doubled`

**How it showed.** `logrotate` with `nocreate` ran while no mirror did. The next one wrote the log back with all its old lines, beside the archive that had them.

**Cause.** It looked for an archive only when a file went that it had seen.

**Fix.** It also looks whenever it is about to put a file back.
