# A member that could dial a cut-off station never tries

- Class: promise
- State: open
- Cases: `member_that_could_dial_never_does`
- Test: the cases, which `rigs/cases/open.txt` expects to fail

**How it showed.** The station could dial nobody, and the root could not dial it. A third member could, and in half an hour tried nothing.

**Cause.** In the majority, a peer that has an address and is not the root never searches (`network/overlay/discovery.rs`).

**Tried.** Nothing yet. Every peer could search, rarely.
