# When their gateway lost its parent in mid-catch-up, shipmates called the old text `fresh`

- Class: wrong
- State: mended
- Found by: an independent test of the core
- Cases: none
- Test: `shipmates_are_not_fresh_when_their_gateway_loses_the_parent_that_owed_it_documents` in `rigs/lab/tests/simulated/priority.rs`

**How it showed.** For a second or two, or for the whole transfer if the next shore peer joined beneath the ship.

**Cause.** A gateway passed on only its parent's debt. With no parent it told its shipmates that nothing was owed, and the news of contact with the next site came before that site's word.

**Fix.** With each such word to a shipmate, a gateway says whether it is **in doubt**: it has no word from any other site, or one beneath it is sending a backlog. Nobody at that site is then `fresh`.

**Not chosen.** To tell a debt of one, as the finder suggested. Confirmation, joining at sea and `status` all go by the debt, and would wait for as long as a ship is cut off.

**Cost.** A byte in that message. At the root's site, the other laptops are not fresh while any ship uploads, as the root itself already was not.
