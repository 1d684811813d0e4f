# Settling can still delete text that nobody deleted

- Class: lost
- State: open
- Found by: an independent test of the fixes to conflicts and write-offs
- Cases: none
- Test: none yet

**How it shows.** In random crossings on real peers, near 426ff78f, in two ways. Each showed in three documents.

- Two people settle one conflict while apart, and both copies of text that the sides share are deleted.
- A side that is not marked `partial` lacks some of its author's own text.

**Why it is open.** It is not traced, and was not tried on b400a554. The program that was tested may have lacked the last fixes to sides.
