# A camp is not told that its rename has lost

- Class: promise
- State: mended
- Found by: an independent test of folders and metered links, on real peers
- Cases: none
- Test: `a_camp_is_told_that_its_rename_has_lost_to_a_move_out_of_its_folders` in `rigs/lab/tests/simulated/camps.rs`

**How it showed.** At sea a camp renamed `ice/a` to `ice/b`. Ashore it was moved to `crew/a`, which won. It left the camp's list with no warning.

**Cause.** Collisions were listed by the winning name alone.

**Fix.** One is listed if any of its names is in a chosen folder. It is settled on a peer that holds the winning name's folder.

**Tried.** At first the camp was to give the winning name as the base does. Seed 780079 of `--folders` showed that it cannot know whether that name is taken, so it gives the name that was wanted.
