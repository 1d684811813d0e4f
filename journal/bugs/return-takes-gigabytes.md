# With a cut full of holes, a return takes gigabytes

- Class: crash
- State: open
- Cases: `half_a_backlog_makes_a_return_take_gigabytes`
- Test: the cases, which `rigs/cases/open.txt` expects to fail

**How it showed.** With 150,000 holes and 400 stranded documents, a laptop with 2 GiB to spare aborted at every start.

**Cause.** `recovery/strand.rs` gives each stranded document its own copy of the versions of all documents.

**Tried.** Nothing yet. It could keep only what concerns that document.
