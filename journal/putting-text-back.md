# Putting text back after a write-off or an emptying

**The problem.** An operator can force a write-off while a peer with a sound disk is away, and an emptying never waits for a removed peer.
When that peer returned, catching up took the text from its disk too. It got a loss report, and somebody had to paste the text in by hand.

**Options.**

| Option | Why not, or why |
|---|---|
| Issue the old changes again under their ids | The cut still covers those ids, as edits that did nothing, and a cut never shrinks. |
| Renumber them, and strand them like a removed peer's | Reasoned, and not built. Most are compacted, so each holder would have to invent changes from its base. Two holders would cut them differently, and a renumbered stream would have gaps wherever one had seen a delete. |
| Make a new document of the text | It guesses nothing, but leaves the real document wrong. |
| **The holder types the text again** | Chosen. It is an ordinary edit, so delivery, cleanup and repair need no change. |

**Only once.** Shipmates usually hold the same text. Each claims a token for every character: its id, in a stream that nobody writes. Claims stay in the ledger for ever,
so the first one wins even against a peer that returns a year later. The winner keeps its claim's nonce on its disk, and drops it in the commit that types the text.
A disk that may be an old copy draws a new nonce, since its later life may have typed the text already.

**Only on proof.** A write-off's ids are all that it *may* have taken. If one document is damaged, they also cover edits that other documents kept. To a removed peer, text that was kept,
deleted and purged looks just like text that was written off. So a character goes back only if one of these holds:

- The leader said that it kept none of the ids (`Extent::All`).
- The holder has every delete whose marker the new base has lost, and the leader had no preview.
- The new base knows the character's stream, and has not got as far as that character.

Otherwise the text is only reported, as before.

Emptied text goes back only if the emptying names just the characters that the holder shares with the fleet. At first it always did, which brought back words that a colleague had deleted
before the emptying. The simulator's checker showed that once it counted characters.

**Where it goes.** After the nearest character that stood before it and is still there. If the write-off brought deleted text back at that very place, the returning text replaces it,
so "40" that had become "55" does not read "5540". Other written-off deletes are not done again: the text that replaced theirs may be on no disk.

**Later holders.** Each holder may have edits of its own. So whoever types notes the old and new ids in the hidden document that `bring-home` uses, and the ids that it had deleted. One that has lost
tokens waits up to ten minutes for those notes. Then it deletes from the new text what it had deleted, and types its own share between the new neighbours. Its stranded text has come home by then, at the
wrong place, so it claims tokens for that too, and moves it. To translate the anchors before that text is issued would spare the move, but two holders that return together have no notes yet.

**Tried.** 10,600 fresh seeds of `fuzz --deletions` passed, a third of them write-offs, before the checker counted characters.

**Costs.**

- The text has new ids and its holder for an author. Reports on the old edits say `absent`, and their retries are refused as in doubt.
- If somebody has entered it again by hand meanwhile, it stands twice. The holder's loss report has the text.
- If the winner loses its disk or is retired between its claim and its edit, nobody else types the text. Other holders still report it.
- If a winner is cut off before its text has spread, another holder places its own part by itself, and the two parts can change sides.
- A holder that had deleted all of the written-off text within the lost cut claims nothing. Another that returns in the same seconds types it.
- One claim for each document, for good. The entry that records a write-off has a new variant.
- Renames and deletions that were written off are reported, and not made again.
