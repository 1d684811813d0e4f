# New text that may have arrived

**Invariant.** A correction of new text is sealed as one, whether or not its author knows that the text has arrived.

## The problem

[Ending a seal on delivery](a-last-check-of-each-choice.md#text-that-was-just-typed) needs a word from another site. A link that goes in mid-typing never brings it, and a laptop that is no gateway never gets it.
The seal of the typing then took in its author's corrections, so a delete passed for the taking back of keys that nobody had seen. `fuzz --crossings` now also cuts the link at the last key, with either laptop of a ship as the author.

| That way in | Seeds that fail |
|---|--:|
| 0.12.0 | 26 of 400, 12 of them with garbled text and no mark |
| With guards | 4 of 600 |
| With a guard's lateness shared, and imports kept apart | 7 of 1,500 |
| With a key of its own for a guard, and with keys at the last word left out: see below | 1 of 1,500 |
| With typed text no rival of what was changed inside it | 0 of 1,500 |

## Options

| Option | Result |
|---|---|
| Split the seal at the last key that was acknowledged | Argued only. It does nothing for a shipmate, nor for the keys of the last round trip. |
| Call the text a paste, and let the colleague object | Argued only. The half word at which the link died would be unmarked while that colleague is away. |
| Split the seal around each correction | Argued only. Its parts are no whole lines, so other entries beside them would be conflicts. |
| **Keep the seal, and give the correction a second one** | Chosen (`seals/known.rs`). The first, the *guard*, marks all that it did before. |

A colleague's correction still breaks the guard. But the colleague's wording names the word with both neighbours, which proves that it had them. So any peer that can explain every break, by its own wordings and the published answers, removes the guard.
No wording names the half word's unseen rest, so that conflict stays.

## Wrong guesses

- **A guard and the correction at its first word had one key,** so a checkpoint's proof published only the guard, which then went.
- **An objection kept the guard's flag,** and was removed as one. A test of an older seed found that.
- **To keep every flagged wording as a paste** passed the new way in too. But only typed wordings mark the pieces of a word that a ship has half deleted, so only guards and late ones are kept so.

## Costs and limits

- A seal's line has one more flag. Older lines read as before.
- Three seeds each of the short `no-hubs` and `peak` have 17.0 and 10.2 bytes an edit, against 17.1 and 10.1.
- The needless conflict shows until a colleague who corrected is in contact.
- Backspaces that follow a key within three seconds are more of that typing. So the fuzzer pauses before its typist changes the last word.
