# The manual gave an edit that changes nothing the wrong length

- Class: promise
- State: mended
- Found by: the audits of 0d7b917
- Cases: `empty_edit_has_a_length`
- Test: `an_edit_that_changes_nothing_uses_one_id` in `crates/daemon/tests/processes/api.rs`

**How it showed.** Its `ids` had length 1, and the manual said 0.

**Cause.** Such an edit is a change like any other, an empty delete, which its receipt, `reach` and `await` need. The sentence was never true.

**Fix.** The sentence is mended, and the case now holds the peer to it. The program is as it was.

**Cost.** None.

**Independent reading.** The case was run again, and its port is as strict. It is the manual that changed, and no text was ever at stake.
