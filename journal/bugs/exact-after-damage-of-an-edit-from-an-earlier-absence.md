# After damage, an edit from an earlier absence was called `exact` without a look

- Class: wrong
- State: mended
- Found by: the fuzzer, in seed 2880083731 at 4dcb0fb
- Cases: none
- Test: `an_edit_from_an_earlier_absence_that_damage_has_stranded_is_still_looked_at` in `rigs/lab/tests/simulated/reports.rs`

**How it showed.** A removed peer typed after text that the shore had deleted. It returned and was removed again. Lost commits then took its disk back to before the return, and stranded the edit.
Its final report was `exact`.

**Cause.** An edit that only damage has stranded gets no look, unless the fleet lacked it at a removal. For any removal but the last, that was asked only of edits whose basis is older than the removal.
But a shipmate had brought this peer a later checkpoint while it was removed.

**Fix.** It is asked of every edit whose basis is older than the return that ended that removal (`Absence::fleet_lacked`).

**Cost.** After damage, an edit from the moments between a return and its first checkpoint is looked at too, and so may be `moved` or `unchecked`.

**Independent reading.** Read the fix, and spoilt commits around the returns of real ships 23 times, 11 of them with a second removal. No report was falsely `exact`. The seed's own history was not run on real peers.
An older fault showed: if the commit with the first look is lost and that with the last is not, the orphaned `Entry::Settled` keeps an `exact` edit from ever being reported again.
