# A save that paused or broke off deleted the rest of its document

- Class: lost
- State: mended
- Found by: an independent test of everyday habits, and the random days of a mirrored folder
- Cases: none
- Test: `so_is_one_that_has_its_users_change_above_the_cut_or_across_it` in `crates/daemon/src/files/saved.rs`, and `no_save_deletes_doubles_or_garbles_what_its_author_did_not_touch` in `crates/daemon/tests/processes/mirror_days/mod.rs`

**How it showed.** A program paused for three seconds in mid-save, or a full disk cut a save short. The document lost its end, or gained half a line.

**Cause.** A file that stood still for one look counted as whole, and a cut was known only if the file was an exact start of its base.

**Fix.** A cut is judged by the file's last change. While a program has the file open, only whole lines that are added at its end go in. Other changes wait five seconds, and a lost end until it is closed. To wait only for a lost end was tried, and deleted a last blank line.
