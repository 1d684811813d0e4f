# A folder can be dropped on the strength of a copy that the neighbour has not synced

- Class: lost
- State: open
- Found by: an audit of folders. Only read, and not seen.
- Cases: none
- Test: none

**How it would show.** A camp has the last copy of another site's change, which is in no cut, and whose author has lost its disk. It passes that to its parent, and drops the folder as soon as the packet is acknowledged.
The parent loses power before its sync. The change is then on no disk. The window is 200 ms and one sync, so this takes two faults and bad luck.

**Cause.** `has_taken_all` goes by the link's acknowledgements. Those leave before a relayed change is durable.

**What would mend it.** Drop a document only when the held cut has all of its journal, or after the neighbour has subscribed with those ids, which it syncs first. Waiting some seconds on the same link would only narrow it.
