# Renaming a top-level folder emptied the list of each laptop that chose it

- Class: promise
- State: mended
- Found by: a reading of the code
- Cases: none
- Test: `a_camp_keeps_a_chosen_folder_that_is_renamed` in `rigs/lab/tests/simulated/camps.rs`

**Cause.** The choice is by name, and a folder has no identity: its rename is a move of each document. To infer it from the moves would be a guess.

**Fix.** The line of each document in a folder that is renamed as a whole lists that folder's former names. A laptop that has chosen one of those also holds and lists the new one.

**Cost.** A few bytes in each such line. Renames by earlier builds are not followed. A program that writes to the old name begins a new document, as it does on any peer.
