# An edit went unsealed if its laptop slept through the absence

- Class: wrong
- State: mended
- Found by: `fuzz --corrections`, seed 80400032, which also fails at 1c7febd1
- Cases: none
- Test: `an_edit_is_late_though_its_laptop_sleeps_through_the_absence` in `rigs/lab/tests/simulated/conflicts/marks.rs`

**How it showed.** A ship lost its link, and two letters were deleted from a word before its laptop had noticed. That laptop was suspended 75 s later. The shore changed the same word, and a shipmate delivered the edit.
The laptop woke ten minutes later, and nobody ever marked "szbqtgesp".

**Cause.** An edit is late once its peer has been cut off for 90 s, but only a poll could notice that. This laptop had contact again in its first poll, and the first checkpoint that it read had the edit. So that passed for one that had left in time.

**Fix.** A peer that was cut off in its last poll counts the time since, whatever its contact is now (`Seals::is_away`).
