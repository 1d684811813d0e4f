# `status` failed on every peer when a blocker's name had changed hands

- Class: promise
- State: mended
- Found by: a tester of the operator's tools
- Cases: none
- Test: `status_works_while_a_laptop_whose_name_has_changed_hands_holds_up_cleanup` in `crates/daemon/tests/processes/mistakes.rs`

**How it showed.** A spare took a retired laptop's name, and was switched off. `driftline status` then printed only an error. So it did on a retired laptop, which is not told newer names.

**Cause.** It asked by name what a removal would free, and doubtful names are refused.

**Fix.** It asks by key.

**Cost.** None.

**Independent reading.** Read the change. Nothing found.
