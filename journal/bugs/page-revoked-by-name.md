# Revoke on the page could hit a member of the thief's choice

- Class: security
- State: mended
- Found by: the audits of 0d7b917
- Cases: `revoke_hits_another_member`
- Test: `the page names a member by its key, which no renaming changes` in `web/tests/return.test.ts`

**How it showed.** A stolen laptop took another member's key as its name. Revoke on its row revoked that member.

**Cause.** The page sent names, which any member can change.

**Fix.** It sends keys, also for those who hold up cleanup.

**Cost.** `key` in the API's blockers.
