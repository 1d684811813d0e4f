# A laptop with a wrecked table answers without its own edit, which a shipmate in contact has

- Class: wrong
- State: open
- Found by: the story `worse_damage`, seed 249674683, at b5f3b795, as `F2/old-answer-though-in-contact`
- Test: none

**How it showed.** Two laptops were at sea. One saved an edit at 13.2 s, and its shipmate showed it at 13.7 s. The first was then damaged beyond its parity, and started again at 16.3 s.
From 16.6 s it had contact with the shipmate, which was still confirmed. Three reads, from 16.7 to 18.1 s, lacked the edit, and were not `confirmed`. That is half a minute on the peers' clocks, well within the four minutes that an old disk is to wait.
The read at 19.5 s had the edit, with the ship still at sea. No edit was lost.

**Cause.** Not traced. It is not known whether 5d386a62 does the same.
