# One member with a changed program can take over the fleet

- Class: security
- State: open
- Found by: the audits of 0d7b917
- Cases: `removed_key_takes_over`, `member_forges_a_motion`, `member_forges_acknowledgements`
- Test: the cases, which `rigs/cases/open.txt` expects to fail

**How it showed.** A member or a removed key revoked the founder, forged a motion, or acknowledged for an absent ship, so that markers went early.

**Cause.** Nothing in the ledger is signed.

**Tried.** Nothing yet. Operators could sign motions, and members their acknowledgements.

A fix for some of this is [written, and not yet merged](../signing-not-yet-merged.md).
