# With a cut full of holes, a return takes gigabytes

- Class: crash
- State: mended
- Found by: the audits of 0d7b917
- Cases: `half_a_backlog_makes_a_return_take_gigabytes`
- Test: `old_copies_share_a_cut_that_is_full_of_holes` in `crates/protocol/src/peer/tests/replica.rs`

**How it showed.** With 150,000 holes and 400 stranded documents, a laptop with 2 GiB to spare aborted at every start.

**Cause.** `recovery/strand.rs` gave each stranded document its own copy of the versions of all documents, to say which edits its old copy shows.

**Fix.** It keeps the ids of its own journal, and the number of its checkpoint. That checkpoint's cut is kept once for all old copies, beside those of the bases.

**Cost.** The format of the disk. If that one cut is damaged, a peer does not say that an old copy shows the older edits, until it is refreshed or let go.

**Independent reading.** Each use of `shows` was read for a damaged cut: it then says no where it might have said yes, never the reverse. That was not run.
