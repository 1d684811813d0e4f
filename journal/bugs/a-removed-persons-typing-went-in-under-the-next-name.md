# A removed person's typing went in under the next person's name

- Class: wrong
- State: mended
- Found by: an independent test of the page
- Cases: none
- Test: `a removed person's typing is saved only if they come back, and now %s signs in`

**How it showed.** The cook types on a tablet that is out of reach, and is removed. The doctor signs in there, and the cook's words are saved unasked, as the doctor's. The page had said "It will be saved", and the cook could not sign out.

**Cause.** A draft in the browser belonged to the peer's key alone.

**Fix.** It names its person too. Under any other name it goes to the list of unsaved typing, with Copy and Discard. While nobody is signed in, the page says that it is not saved. Signing out needs no rights.

A draft that 0.10.0 stored names nobody, and still goes on for whoever is signed in, since stored typing must not be lost by an upgrade.
