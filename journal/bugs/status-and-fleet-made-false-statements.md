# Status, Link and Fleet made false statements

- Class: wrong
- State: mended
- Found by: independent tests of the page and the commands
- Test: `a_base_with_every_voter_knows_that_its_edits_have_left_while_a_ship_is_away`, `a_removal_restarts_the_time_after_which_cleanup_is_called_stuck`, `the link is not called healthy in an outage, or on a retired laptop`, `a paused site that is out of budget is promised no contact`, `a retired laptop is revoked, and neither a failed try nor an undecided one leaves a false notice`, `a laptop that is invited with the council out of reach reads at once, and writes once it is let in`

**How it showed.** With every voter at the base and one ship away, two base laptops said that their edits had not reached another site, though a ship showed them. Link was green in an outage, and promised that Resume would end a silence that the budget kept up. An order that would be kept "cannot be done now". A guest's page hid the documents that it had.

**Cause.** A cut made at one site proves nothing of the others, and their acknowledgements were not consulted. Link knew only the site's first rule for silence.

**Fix.** An edit has left once a full member elsewhere has acknowledged a cut that has it. The newest cut is ahead of the acknowledgements while anyone types, so each peer also keeps two older ones in memory. That takes two or three checkpoints. A word from the gateway would be quicker, but needs a new message. Link goes by contact and standing too, and a pause names the rule behind it.

Fleet also once said "nothing has moved for minutes" just after a removal. The wait for the removed ship counted towards those minutes, so a new epoch now counts as progress. That cause was read from the code, and the sighting was not repeated on real peers.
