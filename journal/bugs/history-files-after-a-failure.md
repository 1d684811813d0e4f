# History filled the disk, held up saves, or lost more than a fault had hit

- Class: promise
- State: mended
- Found by: independent tests of documents, of the operator's tools and of the store; the oracle of history
- Test: `history_says_what_was_shown_or_that_it_cannot_tell_and_answers_wherever_it_must`

**How it showed.** A failing erasure added the whole intake to the shelves every ten seconds. The cap copied a shelf with no room for it. One bad sector hid all later versions, and one failed `open` emptied the intake. Reading a long journal held up saves for seconds. After one gap, a clean restart dropped every version since.

**Cause.** No test could make these files fail, and the journal was played on the peer's thread.

**Fix.** All go through one interface, which the oracle fails at random. A failed shelving is undone. With little room a shelf is rewritten in place. Unreadable pages are passed over, also when appending. Each start notes the base that it finds, which ends a gap. Journals are played on the history's thread.

**Cost.** A read or a look that has something new to note waits for one sync.
