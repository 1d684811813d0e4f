# To list thousands of conflicts, or to settle one of them, held up every save for seconds

- Class: hang
- State: partly mended
- Found by: an independent test of the clients
- Cases: `large_texts.py many_conflicts_hold_up_saves`
- Tests: `to_settle_one_conflict_works_out_the_sides_of_no_other`

**How it showed.** Apart, two peers import changes to the same 9,500 lines. On a crowded machine a save to another document then waited 13 s behind each list or preview, and 16 s behind a settlement.

**Cause.** The choices of one conflict take half a millisecond. Each of those requests worked out all of them on the peer's thread, whenever the document or its seals had changed.

**Fix.** A preview or a settlement finds its conflict by the passage, and works out no other's sides. A list goes in steps, and a document with much to work out is copied and done on another thread, one at a time.
The same waits were then 0.3 s, 0.01 s, and 1.1 or 0.6 s in two runs, at a load of 100 on 32 cores.

**Cost.** One copy of a document while it is listed. Each document in a list is as it was at one moment during the request, but not all at the same moment.

**Left.** A settlement, and a list's first step, still read and judge all the seals of their document on the thread: about 20 µs each.
