# One message from a changed program stops the council, or blocks typing

- Class: security
- State: partly mended
- Found by: the audits of 0d7b917
- Cases: `member_stops_the_council`, `member_blocks_typing`
- Test: `no_one_message_takes_the_voters_to_the_last_term`, and the second case, which `rigs/cases/open.txt` expects to fail

**How it showed.** One moved the voters to the last term, until `restore-council`. One insert at the highest clock made every later insert too large, until the ledger's next entry.

**Cause.** Neither jump was bounded.

**Fix.** A message that names a term over 2^30 ahead moves a voter by just that much, and is dropped. An honest voter that is so far ahead is reached as it repeats itself.

**Cost.** One more try for each 128 starts or so of other voters that a voter has missed, if the ledger has not told it of them.

**Tried.** A voter that sends 262,144 such messages still gets there, and status does not name it. A member with no seat [no longer can](ledger-is-not-signed.md): `a_member_with_no_seat_uses_up_no_terms`.

The clock is as it was. An insert needs a clock above all that it has seen, and three cures were worked through on paper:

- *Any limit that all peers share* can be hit exactly, since a liar may send the last message that an honest peer could.
- *One that rises with each peer's own time* has honest shipmates refuse each other's changes, which ends their link for all documents.
- *One that is relative to the document's last clock* would do for changes, but a base comes with nothing before it. The ship could then type, and no shipmate could catch up from it.

Each trades a refusal that the user sees, in one document, for edits that are saved and do not leave. Status cannot name this liar either: changes are not signed.

**Independent attack**, at 31db95fe. `member_stops_the_council` was run again, and holds. By reading, no honest voter is shut out by the bound. No new attack was run.
