# An update locked another user's logger out of its file

- Class: lost
- State: mended
- Found by: an independent test of the clients
- Cases: `mirror_locks_another_users_logger_out`
- Test: `an_update_locks_no_other_users_logger_out`

**How it showed.** After a colleague's note, another user's `echo >>` got "Permission denied" from then on.

**Cause.** An update replaces the file, and only root can give the new one its old owner. That failure was ignored.

**Fix.** The new file's access list names the old owner and group, if they could write and no longer can. Where there are no access lists, the update is refused, and the file is named.
