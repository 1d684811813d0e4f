# Reports blamed an old copy on a peer that never had one

- Class: wrong
- State: mended
- Found by: an independent check of clients' records
- Test: `an_edit_just_after_a_write_off_is_not_blamed_on_an_old_copy` in `rigs/lab/tests/simulated/lost_cut.rs`

**How it showed.** A sound member typed just after a write-off. Each report had the cause `old-copy` (R10).

**Cause.** Only a withdrawal looked for a write-off. An edit that was dead at birth could be blamed on a removal or on an old copy.

**Fix.** Both ask one function, which says `write-off` if one lies after the edit's basis and the disk has shown no sign of age. It costs nothing.
