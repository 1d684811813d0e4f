# A member is told of a refusal that it met before it joined

- Class: wrong
- State: mended
- Found by: the audits of 0d7b917
- Cases: `old_refusal_haunts_a_member`
- Test: `a_removed_peer_is_not_told_of_a_refusal_from_before_it_joined` in `rigs/lab/tests/simulated/council.rs`

**How it showed.** A newcomer was refused for its name, and let in later. When it was removed, status told it to join again.

**Cause.** `Peer::denied` is never cleared.

**Fix.** It is cleared whenever the peer reads that it is a member.

**Cost.** None.

**Independent reading.** Read, and its case run again. Nothing was found.
