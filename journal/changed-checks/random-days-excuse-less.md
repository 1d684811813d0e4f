# The random days of a mirrored folder excuse less

`crates/daemon/tests/processes/mirror_days`. [Its page](../../docs/files-internals.md#random-days) lists what is excused now.

| Before | Now |
|---|---|
| Once an editor had touched a `---`, a blank line or an `All well here`, every copy could go, and any number could come. | Each copy that goes or comes uses up one that a save deleted, typed or moved. |
| A checkout, an undo or a replacement excused every line that was ever typed, in every file. | Only those that this file or its document has, and the save lacks. |
| A line of a second save or an append before the next look was always excused. | Only for a save that has a line which was imported with it. |
| A rewritten stretch reached from a save's first change to its last. | Each place is one. |
| A change was never repeated on an older text. | That is drawn. It shifts what each seed does. |

One excuse is new: a line that was imported in the place of one that an editor deleted may go when a save types something else there. The wider ones above had covered it.

The count of typed lines was completed after failures. It takes in the lines of a save that begins a document, those that a checkout or a stale save brings back, and an appended line that an editor saves before its import.
A checkout of a blank file is still not drawn: the mirror refuses an empty file on purpose, and the check at rest knows no such refusal.
