# Every way in which text enters a document

**Invariant.** Whatever changes a text is held against what its author saw. Where it has met another's change in one sentence, that is marked, or the edit is refused.

## The problem

A seal is made from the text that its peer has. That is what its author saw only if the edit was made on that text. Independent tests found two ways in which it was not, and each gave "58 psi" or "5548 psi" with no conflict.

## The ways

These are all the callers of `Recovery::issue` for a document that people read.

| Way | What its author saw | Held against that by |
|---|---|---|
| A patch to the present text, an append | This peer's text | Its seal |
| A patch with an older `base` | That revision | **New:** `clients/crossed.rs` |
| An edit with `passages`: `import`, `mirror`, a page that has waited | Its client's copy | Those passages, and now its `base` too |
| An undo | Its `base` | The same |
| A restore | Its plan's `base` | Its seal. **New:** it is refused if it meets a later change in one word |
| A settlement, and its undo | The passage whose hash is in the id | Its seal |
| A removed peer's edit that is issued again | Its old copy | Its seal, which is issued again with it |
| Edits that are brought back after a revocation | The holder's copy | **New:** `seals/brought.rs` |
| Text that is put back after a write-off or an emptying | The holder's copy | **New:** the same. Its old conflicts come back by `mark_again` |
| `bring-home` after a fork | The abandoned copy | `abandoned/garbled.rs`, which compares words and not sentences |
| The successor of a document that was given up | The last text | It has no rival. Its conflicts are carried over |
| Emptying the trash, and deleting a spare copy | | They only delete |

`fuzz --crossings` crosses each way of changing a text with an older base, and with a revoked peer's edits.

## An older base

| Option | Result |
|---|---|
| Answer 409 if an unseen change lies in the patch's words | Simplest. But the manual promises that patches are carried over, and a program that inserts beside another's insert would begin to fail. |
| Build the client's copy, and seal that | Exact, but it costs the whole text for each such edit, and most keys from a page in a busy document have an older base. |
| Mark it, with "…" for what others have deleted | No side could be chosen in the very first example, since the client kept the "5" that the colleague deleted. Nor can a deleted line be told from a deleted digit. |
| **Keep the last 1,024 deleted characters in the view, and compare four wordings** | Chosen. Beyond those, it is 409. |

`seals/meeting.rs` splits the old, the author's, the rivals' and the merged wording into sentences. They are apart if each sentence of the merged one stands as often as the two changes together say.
That one test replaced the rules that had been drafted for whole lines beside a word, for lines that both add, and for lines that both delete.

A client is taken to be *typing live* if the document is watched or the edit is one key, and its base was current within the last three or four seconds. Then only a replaced word or a number can be a conflict, as between peers.
In a watched document, a key is not held against [its typist's own last keys](bugs/a-key-with-an-old-base-passed-for-typing.md).

**What failed.** At first any change within three seconds made a client live, however old its base. An independent test showed that in a busy document this always held.
An edit that left the text as the rivals had it was first called harmless. But a delete that finds nothing may have met text that was typed anew, which the fuzzer showed in 6 of its first 95 seeds.

## Edits that are brought back

The first version compared each changed sentence with the holder's copy, as strings. It missed all that both sides had deleted, such as a line that each had typed anew: 11 of the first 95 seeds.
Now the ids of that copy are turned into the same four wordings. The copy has no text of what others have deleted since, so that is "…". To store it would need a new slot that erasures must know of.

## Costs

- A view has up to 4 KB more, and each delete of up to 1,024 characters is read before it is applied.
- Two programs that change one sentence from one `base` now raise a conflict, as they would on two peers.
