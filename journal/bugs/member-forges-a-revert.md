# A member can make a peer believe that it has been reverted

- Class: security
- State: open
- Found by: a reading of [another fix](reflected-packet-passed-for-a-revert.md)
- Cases: none
- Test: none

**How it would show.** With a changed program, a neighbour acknowledges what was never sent. The peer then rejoins, and its newest edits can stand twice. It has not been tried.

**Cause.** Such an acknowledgement counts as proof of a revert with memory, and [members are trusted](../../docs/limits.md#trust). To ignore it would lose text after a true revert.
