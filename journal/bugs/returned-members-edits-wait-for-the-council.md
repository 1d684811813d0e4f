# A returned member's edits waited for the council

- Class: promise
- State: mended
- Found by: the audits of 0d7b917
- Cases: `returned_member_cannot_deliver`, `members_edits_wait_for_the_council`
- Test: `a_returned_members_edits_reach_another_site_without_the_council` in `rigs/lab/tests/simulated/crews.rs`

**How it showed.** With the voters out of reach, its edits did not reach another member that it was in contact with, nor did new ones. The story `no_council` showed it too.

**Cause.** A stranded change needs a claim. Old copies went only to shipmates who had been away too, since all that was typed on one was stranded.

**Fix.** [An edit that is clear of stranded text stays live](bystander-waits-for-a-claim.md), so everyone can take an old copy. They now go to other sites too, while no quorum is in contact.
To issue the edits without a claim was no option: a line that is added to a log follows stranded text, and two carriers would place it differently.

**Cost.** Without a quorum, a whole document crosses each link whenever its stranded text changes, as bulk and with a quarter of the link at most. Its live edits wait for that crossing.
More peers show old copies, and none is newly `confirmed` meanwhile. More members come to type beside stranded text, and are then reported: see the other file.
A document that is damaged or over 64 MiB still waits for the council.

**Independent reading.** Read, and run on real peers with the voter away while five others were split, killed and paused under load. Every edit was delivered, and none was lost. But
[none left its site while a council in contact decided nothing](stranded-edits-wait-for-a-council-in-contact.md).
