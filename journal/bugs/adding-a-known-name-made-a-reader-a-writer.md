# "Add a person" with a known name made a reader a writer

- Class: security
- State: mended
- Found by: an independent test of the page
- Cases: none
- Test: `adding a name that is there already changes nobody's rights`

**How it showed.** "cadet" may only read. Adding "Cadet", with the dialog's default, let the first cadet's tablet write at once, and nothing said so.

**Cause.** The dialog always sends a role, and to the peer a role for a known name is an order to change it.

**Fix.** The dialog refuses a known name with another role, and says how to change a role on purpose.
