# Putting written-off text back can undo a saved delete

- Class: wrong
- State: open
- Found by: an independent test of the fixes to conflicts and write-offs
- Cases: none
- Test: none yet

**How it shows.** Two absent peers hold a written-off line, and one has deleted it. If the other returns first, it puts the line back. The line then stays, while the deleter's report says "already deleted".
It was seen once. In the other order the line stays deleted. b400a554 puts nothing back.

**Why it is open.** It is not traced. Text that is put back has new ids, so the delete probably misses it.
