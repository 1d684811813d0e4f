# One message from a changed program stops the council, or blocks typing

- Class: security
- State: partly mended
- Found by: the audits of 0d7b917
- Cases: `member_stops_the_council`, `member_blocks_typing`
- Test: `no_one_message_takes_the_voters_to_the_last_term`, `no_clock_that_is_taken_stops_typing_or_keeps_it_from_a_neighbour`

**How it showed.** One moved the voters to the last term, until `restore-council`. One insert at the highest clock made every later insert too large, until the ledger's next entry.

**Cause.** Neither jump was bounded.

**Fix.** A message that names a term over 2^30 ahead moves a voter by just that much, and is dropped. An honest voter that is so far ahead is reached as it repeats itself.

**Cost.** One more try for each 128 starts or so of other voters that a voter has missed, if the ledger has not told it of them.

**Tried.** A voter that sends 262,144 such messages still gets there, and status does not name it. A member with no seat [no longer can](ledger-is-not-signed.md): `a_member_with_no_seat_uses_up_no_terms`.

**The clock.** Any one limit can be hit exactly, so there are two. A change may *leap* only to the lower. Above that it may raise the document's clock only by its own characters, and by 2^23 at most, up to 2^24 more.
A base must keep to the lower limit, and can: the checkpoint that has such typing is a later entry, which raises both limits by 2^24. It costs honest changes nothing, since none comes near.

A limit that rises with each peer's own time would have honest shipmates refuse each other's changes. One that is only relative to the document fails for a base, which comes with nothing before it.

**Left.** A liar can still use the room up by really inserting 16 million characters, in two changes or more, or by an old copy that it shares with a stranded shipmate. Inserts then wait for the ledger's next entry, as before.

**A batch of motions** had no bound either, and the check of its tokens is quadratic. The leader now takes at most 64 motions and 16 MiB. One of that size still keeps a thin council busy while it crosses.

**Independent attack**, at 31db95fe. `member_stops_the_council` was run again, and holds. By reading, no honest voter is shut out by the bound. No new attack was run.
