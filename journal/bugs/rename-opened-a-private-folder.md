# A colleague's rename opened a private folder to all users

- Class: promise
- State: mended
- Found by: an independent test of everyday habits
- Cases: none
- Test: `a_private_folder_stays_private_through_a_rename` in `crates/daemon/tests/processes/habits.rs`

**How it showed.** A folder of mode 700 had 755 after its only document was renamed.

**Cause.** The folder was removed when its file stepped aside, and made again.

**Fix.** Empty folders go only after all moves, and a private one stays. A new folder gets the mode of the one that its file comes from.
