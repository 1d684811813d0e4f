# A stale save beside a copy passed for a rotation while a program had the log open

- Class: lost
- State: mended
- Found by: a failure of its own test
- Cases: none
- Test: `a_stale_save_beside_a_copy_is_no_rotation` in `crates/daemon/tests/processes/habits.rs`

**How it showed.** That test lost a logger's two lines once under load. With the logger's file left open it does so every time.

**Cause.** Any open file beside a copy of its old text counted as emptied by `logrotate`. In the test, the likely holder was a process that another test was just starting, which has a copy of each open file until it runs its program.

**Fix.** A file that was closed after its last write, as the system announces, was saved, whoever else has it open. Tests now wait until a file that they have written is closed for good.
`a_folder_that_is_no_longer_mirrored_is_a_plain_export` failed once as if its stopped mirror still ran. Such a copy would explain that too, so a mirror now gives up its lock before it closes the file.
