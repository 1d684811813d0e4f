# Attachments in restores, forks and give-ups

## When did a deletion arrive?

`restore --all` goes by arrival, and a table's line has only its author's clock. Five independent tests each found that.

| Option | Why not |
|---|---|
| Keep the tables in the documents' history | It would store and compare every table's whole text to answer one question for each entry. |
| File each entry in the history as a document that goes in and out of the trash | The protocol would have to parse the lines of a feature above it. |
| Put the arrival in the line | It differs on each peer. |
| **A log of its own, `attachment-log`** | Chosen. One record for each change, compared whenever the catalog is read. |

It has no sync, which would add one to every upload. A power cut can so move the last arrivals to the next start. A clock that was set back gives `unknown`, and never a guess.

Arrival alone is not enough. A folder's documents and its table travel separately, so the time that `trash` prints for a document can lie just after its picture's.
A file therefore also comes back if the same peer deleted it in the same second and folder as a document that comes back.

Importing 1,500 small files took 7.1 and 7.3 s of the peer's processor with the log, against 6.4 and 6.8 s without (dev profile, busy machine, in turns).

The log has each entry's last line, which costs a second copy of that in memory. In return any peer can list a file again, with its last path and state, when its table is given up.
A line that merely vanishes is forgotten, since a revocation must not be undone. The table's generation tells the two apart.

## Bringing lines home

| Option | Why not |
|---|---|
| Run `bring-home`'s comparison of characters on the table | It holds back text that looks retyped, and a renamed file's line looks just so. It also writes seals. |
| Upload each file that the old folder lists and this side lacks | It revives what this side has deleted, and a second folder doubles a renamed file. |
| **Add the other side's lines word for word** | Chosen. |

An entry's id never leaves the tables, and a line lists the lines that it follows. So an unknown id is news, a line that follows ours is that side's later change,
and any other difference is only named. That needs no notes of what has come home, and the same code serves a ship that leaves a thief's council.
Lines of folder format 12 list none that they follow, so their renames and deletions are named and not made.
