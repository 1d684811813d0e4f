# Under a flood of edits, their author's memory keeps growing

- Class: hang
- State: open
- Found by: an independent test of overload
- Cases: none
- Test: none

**How it shows.** One socket sends small scattered edits to four texts of 4.8 kB, as fast as they are read, with all in contact. After 315 s the author's heap had 693 MiB, and another client waited 18 s.
Its neighbours stayed under 60 MiB. 0.10.0 had 333 MiB after 280 s, having saved half as many edits. At 200 edits a second it stays at 50 MiB.

**Cause.** Not traced. The memory falls once edits turn late, which suggests pending seals.
