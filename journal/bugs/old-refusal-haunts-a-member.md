# A member is told of a refusal that it met before it joined

- Class: wrong
- State: open
- Cases: `old_refusal_haunts_a_member`
- Test: the cases, which `rigs/cases/open.txt` expects to fail

**How it showed.** A newcomer was refused for its name, and let in later. When it was removed, status told it to join again.

**Cause.** `Peer::denied` is never cleared.

**Tried.** Nothing yet. It could be cleared on admission.
