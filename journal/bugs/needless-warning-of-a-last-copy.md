# A laptop that is cut off warns of a last copy that others have too

- Class: promise
- State: open
- Found by: an independent test of the page
- Cases: `a_camp_warns_of_a_last_copy_that_others_have`
- Test: the case `a_camp_warns_of_a_last_copy_that_others_have`, which is expected to fail

**How it shows.** A voter appends, in full contact. A camp is paused straight after, and restarted. It says that it may have the only copy of that voter's edits. Nothing is lost.

**Cause.** `carries_for` in `peer/holders.rs` names any absent author whose edits no checkpoint has. It does not remember who was in contact when they came.
