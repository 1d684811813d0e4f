# A guest was told to wait for contact that it had

- Class: wrong
- State: mended
- Found by: `driftline-lab fuzz --folders`, seeds 2701092398 and 2701093018, at df0ec23d
- Cases: none
- Test: `a_guest_whose_ticket_is_with_a_stalled_council_is_not_told_to_wait_for_contact`

**How it showed.** Its inviter had restarted, so only the council could grant the ticket. The council came in reach, but waited for `restore-council`. The guest went on saying that contact with the fleet would end its wait.

**Cause.** Nothing took its host's first answer back.

**Fix.** Once the inviter and a quorum are in contact, the host says that the ticket has gone to the council. The guest then points to its host's status.

**Cost.** One message.
