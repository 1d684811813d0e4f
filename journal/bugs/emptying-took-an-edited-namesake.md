# Emptying a name from the trash also took an older document of that name, with a ship's edit

- Class: lost
- State: mended
- Found by: an independent reader of the cures
- Test: `emptying_by_name_spares_an_edited_namesake` in `rigs/lab/tests/simulated/names.rs`

**How it showed.** On real peers, `log` was deleted while a ship wrote in it. A new `log` was made and deleted too. `trash empty log --yes` deleted both for good.

**Cause.** Any name counted as naming every edited document that had it.

**Fix.** An edited document goes only if the name can mean no unedited one. The same command, run again, then takes it.
