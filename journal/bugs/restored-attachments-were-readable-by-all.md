# After a restore from a stick, every user could read the attachments

- Class: security
- State: mended
- Found by: an independent test of the operator's tools
- Cases: `restored_attachments_stay_readable_by_all`
- Test: `a_start_makes_the_attachments_private_again`

**How it showed.** A start made `key`, `data` and `history` private again, and the user `nobody` still read `attachments/`.

**Cause.** The list of private places lacked that folder, and `captured-*`.

**Fix.** It has both.
