# Renaming and deleting, at sea

**The problem.** A document's name was what edits knew it by. So nothing could be renamed, moved or deleted, a mistaken import stayed for ever, and `./log` made a second log.
Whatever cures that must work on a ship with no council in reach, and must not lose that ship's edits to a document which the shore has renamed meanwhile.

| Where the names live | Verdict |
|---|---|
| In the ledger | A ship could not rename. Not built. |
| In a new kind of edit | Codecs, snapshots and recovery would all change. Not built. |
| **In a hidden document, as a set of lines** | Chosen. Sending, cleanup, removal and repair work for it as they are, and existing documents need no conversion: one with no line is called by its identity. |

A new identity is the name with a count of its uses. Random identities would split each day's log between the sites that begin it.

## Smaller choices

- **An identity stands wherever a name can.** It has a control character, which no name may have. So no route needed a second form or a parameter.
- **A retry by name** looks for its receipt in the last eight documents that had the name. Otherwise "append, rename, create, retry" doubles the line. The price is that a client must not use an id again within a day under one name.
- **The table holds only exceptions.** A fleet that has renamed nothing has an empty one. A new document is taken in without making the table again, and the fuzzer checks after each poll that both ways agree.
- **Look-alikes** use Unicode's table of confusables, but not for ASCII, where it would take `modern` for `modem`. One folded form was not enough: Cyrillic `В` looks like `B`, and its lower case does not look like `b`.
  Empty and dotted parts are refused always. If they were refused only beside a twin, `./log` could lock `log` out.
- **A backup keeps its odd names.** The first version refused them when an old export was restored into a new fleet. An existing test caught that.
- **Thirty days are counted by the fleet's age, from a note that the leader adds.** By the line's own time, a wrong clock or a long voyage would empty the trash the moment that the ship came home.
- **If the names cannot be read, no name is answered.** The alternative gives last year's log for this year's. Identities still work.

## What the fuzzer found

Two storms in five now rename, move, trash, restore and reuse names. At the end all members must show the same names, and every document must be listed or in the trash.
Of 4,000 fresh seeds three failed, in checks of retries and of notices. Reading one of those traces showed a fault that no check looks for: restoring a live document made it collide with itself, up to `log (2) (2) (2) (2) (2)`.
Emptying is not drawn. It has scripted tests only.

## Times

One real peer, the optimised development build, data in memory, on a busy machine. Each document has 2 kB. One run, over HTTP.

| | 20 documents | 10,000 |
|---|--:|--:|
| Create | 1.3 ms | 1.2 ms |
| Rename | 0.7 ms | 20 ms |
| Move a folder with all of them | 0.8 ms | 255 ms |
| Rename, once all have a line | 1.4 ms | 58 ms |
| The same with `driftline mv` | 14 ms | 123 ms |
| Append, once all have a line | 0.8 ms | 0.8 ms |
| Trash that folder | 0.8 ms | 408 ms |
| Status, with all in the trash | 0.4 ms | 39 ms |

The last was the worst gap, since every open page asks each second. Keeping the list of trashed lines brought it to 8.7 ms.
A rename still reads all lines again, on every peer. Emptying 10,000 documents took the heap from 42 to 22 MB, and the disk from 44 to 21 MB. The rest was not broken down.
