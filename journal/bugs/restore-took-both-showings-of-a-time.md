# After a clock was set back, `restore --all` deleted work from before the wipe

- Class: lost
- State: mended
- Found by: an independent test of the operator's tools
- Cases: `shown_twice`, `set_back_nothing`
- Test: `work_that_a_fast_clock_has_dated_after_a_wipe_is_not_taken_out_with_it`, `a_time_that_the_clock_was_set_back_across_is_in_doubt_for_just_the_documents_that_have_changed`

**How it showed.** A fast clock dated some good work, and was put right. Then a document was wiped. Going back to the time of the wipe also took out the good work, on every peer.
Going back to a time from before the clock was set did nothing. Both exited with 0.

**Cause.** Disorder was looked for only among one document's times. A document with changes on one side of the step looked orderly, so one command took the first showing of a time for some documents, and the second for others.

**Fix.** History has a time of its own, which never goes back (`chronicle/timeline.rs`). Its high digits count how often the clock has been set back. The uptime says by how much, so the peer knows which times each era can have shown.
A document is restored only if all of those give one version.

**Cost.** Two more readings of the uptime for each note, and the thread wakes every ten seconds to read the clock. After a step, ids and stored times are a byte longer.

**Not chosen.** A list of doubtful periods would also refuse the wiped document, whose text was the same at both showings. A time with an offset would be wrong for ever once damage had taken the offsets. An era can be read from any record.
