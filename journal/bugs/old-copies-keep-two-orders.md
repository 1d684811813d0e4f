# Two peers in contact showed the same stranded text in different places

- Class: promise
- State: mended
- Found by: the fuzzer
- Cases: none
- Test: `an_old_copy_that_is_behind_takes_its_parents_order` in `rigs/lab/tests/simulated/voyages.rs`

**How it showed.** As `APART` in the voyages 551203495 and 551204312, for as long as the council was out of reach.

**Cause.** A peer takes its parent's old copy if the two differ in order. It compared them before its own had been refreshed with the live text that the difference was about, and the parent had no reason to send again.

**Fix.** An old copy that is behind always takes the parent's. The test is those two seeds: the history was not scripted, so it will not outlast many changes to the protocol.

**Cost.** A merge in place of a refresh.

**Independent reading.** Read for merges that would answer each other for ever: only a child takes the order, so none do. [A revoked peer's edit](revoked-peers-delivered-edit-keeps-shipmates-apart.md) could still keep two orders.
