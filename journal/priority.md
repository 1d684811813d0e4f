# Open documents waited behind everything else

## The problem

A link was one ordered stream. [The siding](the-siding.md) let open documents pass a burst, but any other message emptied it onto the link, and whatever the link had
been given could not be passed at all. So an edit took 10 s behind an import, and [410 s](link-rate.md#a-fall-to-a-trickle) after a failover from 352 to 2.4 kbit/s.

Each link now has a second stream for bulk, which live messages overtake. [The protocol](../docs/protocol.md#feeds) has the rules.
