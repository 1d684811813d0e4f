# Renaming a top-level folder empties the list of each laptop that chose it

- Class: promise
- State: open
- Found by: a reading of the code
- Cases: none
- Test: `known_issue_a_camp_keeps_a_chosen_folder_that_is_renamed` in `rigs/lab/tests/simulated/camps.rs`, which is expected to fail

**Cause.** The choice is by name, and a folder has no identity: its rename is a move of each document. The documents stay on the disk, and `folders` says that the folder may have been renamed.

**Left to try.** A line among the names that records the folder's rename, for a camp to follow. To infer it from the moves would be a guess.
