# The rows of a rotated log came back into the new file

- Class: wrong
- State: mended
- Found by: an independent test of the fixes to `mirror`
- Cases: none
- Test: `a_rotated_log_begins_anew` in `crates/daemon/tests/processes/habits.rs`

**How it showed.** After `mv t.csv t1.csv` and a new `t.csv`, all the old rows came back, under a conflict.

**Cause.** No editor surely has a line that was appended.

**Fix.** If a log is begun anew while another file of the folder has all of its old text, its rows go. A colleague's note among them stays, as a conflict.

**Cost.** Such a save reads the folder's other files. A log that is moved out of the folder, or compressed at once, still keeps its rows, since no document would have them.

**Tried.** At first any other file counted, also the document's own under an older name. The random days found that: `a_new_file_under_the_name_that_a_log_is_given_is_no_rotation`.
A tester then showed a stale save beside a copy: `a_stale_save_beside_a_copy_is_no_rotation`. So the old file must have been moved, which only Linux tells, or a program must have the new one open.
