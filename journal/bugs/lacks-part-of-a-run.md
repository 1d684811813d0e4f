# `lacks` left out a run of which the peer had only a part

- Class: wrong
- State: mended
- Found by: the audits of 0d7b917
- Cases: `lacks_part_of_a_run`
- Test: `a_run_is_lacking_until_all_of_it_has_come` in `crates/daemon/tests/processes/api.rs`

**How it showed.** A client expected the runs that it had been told. The peer had half of one, and the missing text passed for deleted.

**Cause.** It asked whether any of the ids was held, which is enough only for one change.

**Fix.** It asks for all of them. A peer does not know which document an id belonged to, so a client must ask about the right one.

**Cost.** None.

**Independent reading.** The fix was read, and its cases were run again and held. No new attack was run.
