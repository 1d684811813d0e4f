# `mirror` assumed too much of inotify, leases and renames

- Class: lost
- State: mended
- Found by: a reading of what the code assumes of outside things
- Cases: none
- Test: `without_inotify_a_line_that_follows_a_save_stays`, `half_a_line_of_another_users_logger_waits` and `an_update_keeps_a_files_access_list` in `crates/daemon/tests/processes/mirror_logs.rs`, and `a_volume_that_cannot_swap_files_destroys_no_save_at_any_step` in `crates/daemon/src/files/bases/replacing.rs`

| Assumed | How it showed | Fix |
|---|---|---|
| inotify has room | At its limit all writes passed for one save, so the next save deleted a line that had been appended. | Writes that nobody watched count as several, on every system. The limit gets a warning. |
| A lease tells who writes | Only a file's owner gets one. Colleagues read the `-2` of another user's `-25.5`. | A write that no close has followed counts as a writer. |
| Mode and owner are all of a file's rights | An update dropped the access list, and gave its mask to the group. | The list is copied, and on Unix the other extended attributes. |
| A file can be renamed over, where two cannot be swapped | On NFS and Windows that destroyed a save of that moment. | The old file steps aside, and the new one takes the name only if it is free. |
| On Windows a save changes the size or the time of writing | A tool that keeps both was missed. | The time of change counts too. |

NFS is tested by a probe that refuses the swap, and not on a real share. The Windows code has run once, under Wine 8: an update, a rename, and a save that kept its size and time. Its access lists have not been tried.
