# A warning that could not be printed ended `mirror`, and made `edit` delete its copy

- Class: lost
- State: mended
- Found by: an independent test of the clients
- Cases: none
- Test: `a_warning_that_cannot_be_printed_ends_nothing` in `crates/daemon/tests/processes/habits.rs`

**How it showed.** With a closed terminal or a full disk under standard error, both exited with 101.

**Cause.** `eprintln!` panics, and unwinding removed the private folder.

**Fix.** Errors of printing are ignored, and the copy is removed only after its last import has succeeded. It costs nothing.
