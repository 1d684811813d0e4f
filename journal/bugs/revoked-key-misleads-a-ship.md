# A revoked key can fork a ship that has not heard, or write there as another

- Class: security
- State: open
- Found by: the audits of 0d7b917
- Cases: `revoked_operator_captures_a_ship`, `revoked_key_writes_as_another`
- Test: the cases, which `rigs/cases/open.txt` expects to fail

**How it showed.** A revoked operator ran `restore-council` with the ordinary program, and the ship took that ledger. With a changed program, a revoked key wrote in the founder's stream.

**Cause.** To that ship the key is still a member. A restoration needs nobody's consent, and changes are not signed.

**Tried.** Nothing yet. The first needs news that the ship does not have, and the second signed keystrokes.
