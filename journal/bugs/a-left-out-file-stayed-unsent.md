# After `revoked-edits leave-out`, a shipmate warned for good of a last copy

- Class: wrong
- State: mended
- Found by: an independent test of the operator's tools
- Tests: `a_file_that_a_revocation_has_unlisted_is_not_at_stake`

**How it shows.** A laptop attaches a file at sea and is revoked, and an operator leaves its edits out. Its shipmate counts the bytes as unsent for ever, so it can never be called safe to wipe.

**Cause.** Nothing lists the bytes, so no site fetches them, and they are in no trash.

**Fix.** A shipmate notes for whom it carries unsent bytes. If all of those are revoked and no line has the bytes, they are not counted. Until an operator has decided, the warning about the revoked edits covers them. The bytes stay on the disk.
