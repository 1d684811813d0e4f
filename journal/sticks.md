# A USB stick in one command

**This was [taken out again](what-was-taken-out.md).**

**Problem.** A peer's folder on a stick could already carry edits. But its user had to start it on a free port, tell it where the laptop is, guess when it had finished, and stop it.
It was also another site: a paused camp would not talk to it, a metered one billed it, and the camp's `up_kbit` held it to the satellite's rate.

| Option | Why, or why not |
|---|---|
| A file of changes, written and read by the laptop's peer | A second way to send the ledger, bases, stubs and acknowledgements, which the simulator would not cover. |
| A peer that takes the laptop's `site` at each stop | A move needs the council, which a camp cannot reach. |
| **A peer at a reserved site, `(on a stick)`** | Every peer takes it for a neighbour at its own site. No format changes. |

`driftline stick` runs that peer in its own process. It knows one address, the laptop's, so it cannot use the camp's link. It is a reader, so it never gets a seat.

**When it is done.** Each end must hold the ids, the ledger and the checkpoint that the other had at the start, with nothing owed or stranded. Typing may go on meanwhile.
The stick must also have stored the laptop's acknowledgement. A group with no council shares those after 20 s, and repeats them after 40. With a stick in it, both are 1 s.

**Pulling it** is a power cut to that peer, which the store is built for. The command stops at the disk's first failure. A new member needs `--new`, so an empty mount point is never taken for a stick.
An edit on a stick does not count as having reached another site.

**A paused laptop** answers no caller that it cannot place, and a caller gives its key only in the handshake. So a stick calls from one fixed port. To answer all of loopback would let a local relay break the pause.

**A wrong guess.** Laptops at one site share its rules, so the first stick took the camp's pause with it, and was silent at the base. It now takes no part in that.

**Not done.** Real media, and FAT's lack of a journal. A removed camp cannot return by stick, since that takes a live member with a council in reach.
