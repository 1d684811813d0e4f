# The erasures and protections of an abandoned side were forgotten in silence

- Class: security
- State: partly mended
- Found by: an independent test of the operator's tools
- Cases: `bring_home_forgets_an_erasure`, `bring_home_forgets_a_protection`
- Test: `the_attachments_of_a_forks_abandoned_side_come_home_once_and_its_orders_are_named`

**How it showed.** After `bring-home`, every member's history had a password that the other side had erased, and a protected folder was open.

**Cause.** An examination read only ordinary documents.

**Fix.** `bring-home` names each order that this side has never had, and fails. It does not give them itself: an erasure would also take history that its author never saw,
and editors are numbers that may mean other peers here.

**What is left.** An operator's ship that leaves a thief's council by itself does not name the orders that it gave there. `bring-home` on its `captured-1` does.
