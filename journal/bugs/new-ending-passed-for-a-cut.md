# A new last line with no line end was refused as cut off

- Class: promise
- State: mended
- Found by: an independent test of the fixes to `mirror`
- Cases: none
- Test: `a_new_ending_needs_no_line_end` in `crates/daemon/src/files/saved.rs`

**How it showed.** The last two lines were replaced by one, in an editor that ends no last line. The refusal first advised deleting the file.

**Cause.** Any open new line in the place of several was taken for a full disk's work.

**Fix.** A whole sentence goes in, unless it ends a sector, begins like a line that it replaces, or lacks more than three lines after it. The advice names `--force` first.

**Tried.** To take any such line let "Wait ten mi" delete three steps, as an independent tester showed. Without its full stop it is refused, as before.
