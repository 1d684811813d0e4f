# An upgrade that strands nobody

d614c6e3 refused any folder but its own, and so did its `doctor --salvage`. A ship with weeks of unsent edits would have lost them to its first upgrade.
[The manual](../docs/upgrading.md) has what was built. This is why.

## Where a conversion commits

| Option | For | Against |
|---|---|---|
| Write a new `data` beside the old, and rename it | The old one is never touched. | Twice the room, on laptops that have little. Every file is new, which is just what marks a copy. |
| Convert each slot when it is read | No pause at the start. | Every reader knows every format, for good. |
| One commit for each step | Little memory. | Each state in between is a format of its own, to be named and tested. |
| **All steps in memory, and one flush** | The store already makes a flush atomic. The disk is old or new, never both. | The rewritten slots must fit in memory. |

Only the last was built. Its limit does not bite yet, since no step rewrites bases or journals. One that does will need the third way.

The writes are counted by the library that emulates power cuts, from outside the process. A list of crash points in the code would have missed whichever a later step forgot to add.

## Folders that the release itself made

A test that builds old folders from copies of the old types proves only that the copies agree with each other. So a script has the released program live through each state,
archives the folders, and then asks that same program what it reads in them, alone and after all have met. Two states needed a trick:

- **In mid-flush.** `strace` kills the peer at its third write to the table, while both logs are in use.
- **Stranded, with a preview.** The API shows only the old copy then. The script slows the link to 16 kbit/s, freezes the peer again and again, and salvages a copy of its data until the fleet's text is in it.

No archive keeps the time at which a file was made, so every unpacked folder is a copy to its peer. The test writes the new times into the peer's notes. Another test leaves that out, and sees the lone voter stop.

The kept export caught a fault within a quarter of an hour of its landing: a new check for binary files refused an unchanged export of a document with a NUL in it.

## Ledgers that are converted at different points

The first plan was to convert the ledger like any other slot. But a mark hashes the encoded entry, and a seal the encoded epoch. One voter may apply an entry before its upgrade and another after,
so any new field would look like a fork. Those types are therefore frozen, and grow only by variants at the end. A test holds the marks and seals of a history with every kind of entry.

## Who runs which version

| Option | Why not |
|---|---|
| A field in each profile | Profiles are signed. |
| A motion by which each peer says what it runs | It needs the council, which is just what is missing in mid-upgrade. And 1,500 more entries for each release. |
| The index at which the council changed its format | It also needs the council, and says nothing of a newer peer. |
| **What each peer has seen itself** | Chosen. Whoever is in contact speaks this format, and a failed handshake names another. A laptop that is seldom on knows less than a hub. |

TLS refuses a caller with no protocol in common before either end has shown a key, and does not say which is newer. So each caller now offers a second protocol, in which the handshake finishes and nothing else happens.
Two simpler ways were dropped on reading the first release's transport:

- To accept the old protocol's name, and close at once. The old peer would count that as contact: it would stop backing off, on a metered link, and would never tell its user of another version.
- To take any refusal for the first release. Any QUIC server refuses in the same words, so it counts only where an echo has shown the key.

A caller of the first release stays nameless. It is believed only while some member could still be running that, so a stranger cannot keep an upgraded fleet from restoring its council.

The first release cannot be taught anything. When only the new side dials, as a new ship does at an old hub, the old side shows nothing. Nor does its `restore-council` refuse.

## What it costs

A folder of 10,000 documents and 134 MB, in memory on a busy machine, took 0.85 s and 44 MB to convert, in a dev build and before the format had any step.
