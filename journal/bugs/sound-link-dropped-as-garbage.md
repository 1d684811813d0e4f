# Sound peers dropped their link as garbage

- Class: hang
- State: partly mended
- Found by: not recorded
- Cases: none
- Test: `a_sound_link_with_brief_contacts_is_not_dropped_as_garbage` in `rigs/lab/tests/simulated/scenarios.rs`. `known_issue_a_checkpoint_is_forgotten_if_its_name_takes_over_two_hours` in `crates/protocol/src/replication/shared.rs` is expected to fail

**How it showed.** With three seconds of contact in every 23, a parent ended a sound link, and with it whatever was crossing. 26 of 1,265 random fleets had that.

**Cause.** A child named a checkpoint by its index alone, and the parent had queued eight more by the time that arrived, and forgotten it.

**Fix.** After every fourth, each end says which it will name no longer, and the other keeps the rest (`replication/shared.rs`, with a test of its own). It keeps 256 at most:
a message that is on its way for two hours, while updates go on flowing the other way, still ends the link.

**Cost.** A message of a few bytes each way, about every two minutes while edits flow. The wire format changes.

**Independent reading.** Read, with updates in both directions and a neighbour that passes no documents in mind. Nothing was found.

**Reopened.** A message that needs over two hours on its link, while updates flow the other way, still ends that sound link, against N6. That is known only from reading.
