# `import` typed a section again that a colleague had deleted

- Class: wrong
- State: mended
- Found by: two independent tests, of the clients and of all promises under faults
- Cases: none
- Test: `lines_that_only_a_colleague_has_touched_stay_deleted` in `crates/daemon/src/files/merge/tests.rs`

**How it showed.** A colleague deleted four lines. The file lost only the last of them, or gained a note among them. After the import, the others were back.

**Cause.** Changes that overlapped made one region, and all of the file's side of that was typed, with the lines that it had never touched.

**Fix.** The colleague's change is cut where the file's begins and ends, so only the file's own lines are typed. The conflict still has the whole section as the file's wording. It costs nothing.
