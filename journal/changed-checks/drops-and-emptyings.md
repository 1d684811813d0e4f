# Checks of drops and emptyings

Neither change has had a second reader.

- `emptying_by_name_spares_an_edited_namesake` lists the trash before each emptying, as an operator now must. It asserts what it did.
- `leave_when_cut` no longer failed without its rule, since the new rule `LeaveOnWord` also held the drop up. Dropping `LeaveWhenCut` now drops both. The test also runs its story without `LeaveOnWord` alone, which must pass.
