# Members that can only read

**The problem.** A visitor or a manager could be given all or nothing. Any member could empty every document by a slip.

## Where the right is kept

| Option | Why not, or why |
|---|---|
| A switch in the reader's `config.toml` | Its user could turn it off, and no other peer would know. |
| A new motion, and a list in the ledger's settings | Settings are not signed, so a changed program could make itself a writer, or a colleague a reader. It needs a conversion too. |
| **Three values in place of the operator's flag** | Chosen. `Rights` is `Write`, `Operate` or `Read`, and postcard writes the first two as it wrote `false` and `true`. So the invitation's signature, the epoch's hash and every stored roster keep their bytes, and the checks that stop a forged operator now stop a forged writer, with no new code. |

The price is that a reader cannot be promoted, just as nobody can be made an operator later.

## What others do with its edits

The first thought was to treat a reader like a revoked peer, whose edits die. That machinery exists because such edits were once alive, and others have built on them.
A reader's never were: documents pass on a link only after the ledger, so any peer that could receive one already knows its author for a reader. It is simply dropped on arrival.
The link stays up, since the reader may be its site's gateway.

Three other ways in had to be shut. A row names the edits that its member still owes, and would have made cleanup wait for ever: the reader's own are taken out of it.
A shipmate's old copy that has one is ignored. A claim to one is denied.

A reader still claims and issues again what it carries for others, since that keeps the author's ids. It writes no seals, so it does not stand in for a shipmate that was shut.

## What is left

- With a changed program it can write in another's name, as any member can. Only signed edits would stop that.
- Cleanup waits for a silent reader. It need not, since a reader names no markers. But then its copy would have to be replaced whole after any absence, and a row would mean two things.
