# A laptop that was removed long ago is stranded by a shipmate's return

- Class: promise
- State: open
- Cases: `once_removed_member_is_stranded`
- Test: the cases, which `rigs/cases/open.txt` expects to fail

**How it showed.** It took the shipmate's old copy, and its own edits then did not reach a member that it was in contact with.

**Cause.** `reports/absence.rs` counts everyone who has been out at any time since this peer's last removal. A second removal also forgets who was away with it the first time.

**Tried.** Nothing yet. It could ask whether the two absences overlapped.
