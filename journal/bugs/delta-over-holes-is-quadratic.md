# With a cut full of holes, catching up stops the sender

- Class: hang
- State: open
- Cases: `half_a_backlog_makes_catching_up_quadratic`
- Test: the cases, which `rigs/cases/open.txt` expects to fail

**How it showed.** For a log of 200,000 lines the shore saved nothing for 40 s.

**Cause.** `crates/text/src/outline.rs` goes through all of a stream's ranges for every piece, and that is no background job.

**Tried.** Nothing yet. It could search for the first range, and stop at the piece's end.
