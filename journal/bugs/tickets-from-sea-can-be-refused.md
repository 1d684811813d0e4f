# An unused ticket from sea can be refused, or give no reading

- Class: promise
- State: cannot be mended
- Found by: an independent test of the core
- Test: `known_issue_a_ticket_from_sea_ends_if_its_inviter_is_retired_first` and `known_issue_a_ticket_from_sea_gives_no_reading_after_a_short_contact` in `rigs/lab/tests/simulated/vouching.rs`

Neither loses text, and a new invitation from a member ends each. Both proofs are model-labelled.

- **Its inviter is retired first.** In one history the ticket was signed before the retirement. In the other, whoever found the laptop signed it afterwards, with the clock set back. The council gets the same bytes, so to admit one is to admit both.
- **It gives no reading after a short contact.** The council has the ticket by then, so that it works ashore. In one history it was used there after the link fell, and in the other not. The ship sees the same, and in the first a second holder must get nothing.
  Only a ticket that stayed aboard would escape this, and that would [break another promise](../promises-that-clash.md).
