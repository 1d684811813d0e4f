# A rename at sea ended a folder's protection, with no warning

- Class: promise
- State: mended
- Found by: an independent test of the operator's tools
- Cases: `operating.py crossed_rename_ends_a_protection`
- Test: `a_protection_follows_a_rename_that_has_crossed_it_and_no_earlier_one`

**How it showed.** A ship that had not heard of the protection renamed the folder. Anyone could then change it.

**Cause.** A protection named its folder, and nothing recorded that a folder had been moved, unless both names were at the top.

**Fix.** The lines of a folder that is moved as a whole say what it was called, through up to four moves. A protection lists the folders that its author knew to have had its name, such as last year's.
Any other that had it is protected too, on every peer, with no further edit. Either name can be unprotected alone.

**Cost.** Each line of a moved folder has the folder's two names.

**Not chosen.** To work it out from each document's former name cannot tell a moved folder from one document that was moved into another, which would then be locked whole.

**Limit.** Documents that the ship moved one by one, or into a folder that existed, are kept where it put them, like any edit from before it had heard. So is a rename that an earlier build made.
