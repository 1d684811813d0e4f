# One mishap stopped all of a mirror

- Class: hang
- State: mended
- Found by: an independent test of everyday habits
- Cases: none
- Test: `a_mirror_goes_on_when_its_folder_is_moved_or_its_bases_are_removed` in `crates/daemon/tests/processes/habits.rs`

**How it showed.** Nothing synced after `git clean`, after the folder was moved, or while one folder in it was read-only. `git stash` put older bases back, and lines doubled.

**Cause.** A look gave up at its first error, held on to the folder that it had opened, and needed bases that git tracked.

**Fix.** Each failure stays with its file, and names it. The folder is opened at each look, and taken up anew if its bases have gone. The bases have a `.gitignore`.
