# A `give-up` of several documents could not be finished by running it again

- Class: promise
- State: mended
- Found by: an independent tester of the fix for late give-ups
- Cases: `giving_up.py second_give_up_stops_at_what_is_done`
- Test: `a_give_up_goes_on_past_a_document_that_needs_none` in `crates/daemon/tests/processes/losses.rs`

**How it showed.** On real peers at 38578867, the first of two documents was done and the second [agreed late](late-give-up-leaves-it-empty.md). The command said to run it again. It then refused the first as not damaged, and the second stayed empty.

**Cause.** It stopped at its first error.

**Fix.** It goes on past a refusal, and fails at the end with all of them. It stops only if the council does not answer, and then names the documents that are left.

**Cost.** A mistyped name no longer keeps the documents after it from being given up.

**Independent reading.** On real peers, a name that no document has, between two damaged ones, left both whole after a second run.
