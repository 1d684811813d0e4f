# A machine that was reverted with its memory used ids twice

- Class: lost
- State: partly mended
- Cases: `snapshot_with_memory`
- Test: `a_reverted_peer_uses_new_ids_after_a_sign_or_if_it_had_begun_no_stream` in `crates/protocol/src/peer/tests.rs`

**How it showed.** After a revert, "Valve SHUT" was saved under the ids that "Valve OPEN" had. It vanished, or the texts differed for good.

**Cause.** The next id was in memory, and so was the generator of new streams. The only sign that was heeded was the wall clock being put right.

**Fix.** New streams are drawn from the system. A peer ends its streams when it has stood still for 15 s or slept, which is what the case shows it. Before a request it also
reads the hardware clock, which a hypervisor keeps at the host's time, and starts afresh from its disk if that has jumped. That has not been tried on a virtual machine.

**Cost.** One more stream, a few bytes on every peer, for each sleep or standstill after which the peer writes. One call for randomness in each turn that has requests, and one
reading of the hardware clock a second.

**Tried.** A revert that stops every clock still reuses ids: `known_issue_a_revert_that_leaves_no_sign_uses_ids_twice`. No program can prevent that, short of a stream for each edit.
It could be found afterwards, and that is not done. Ids alone do not show it, since the two edits may be equally long, and a change that was sent but not acknowledged looks the same.
So contents must be compared, before any cut that names those ids is believed. That was designed, and not built.

**Independent reading.** The test fails with the fresh seed and the ending of streams both taken out. **The case still fails now and then:** in 1 of 15 runs on a busy machine. Each side kept its own edit for 90 s, and the
reverted peer said `reach: this-peer`. Its snapshot is barely older than the 15 s that count as a standstill, but with 5 s it failed too, in 1 of 14, so that change was dropped.
Whether the ids were the same, or the reverted peer never got its links back, was not found out.

`snapshot_with_memory` failed 1 run of 15 under load, for a cause that is not known, so `open.txt` still lists it.
