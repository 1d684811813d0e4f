# `import` kept, with no warning, a line that one side deleted and the other moved and changed

- Class: wrong
- State: mended
- Found by: an independent tester of the clients
- Cases: none
- Test: `a_line_that_one_moved_and_the_other_deleted_is_named` in `crates/daemon/src/files/merge/tests.rs`

**How it showed.** A colleague struck a step, and the file moved it and added a word. It stayed, with no warning.

**Cause.** A line that neither side had in its place was known elsewhere only by its exact text.

**Fix.** It is also known by a word that no other line of the base has, if half of its words are the same (`merge/gone.rs`). It is kept and named.

**Cost.** A changed line with no word of its own still passes for a new one.

**Independent reading.** No finding. It only adds warnings.
