# On a very thin link, a checkpoint delays the warning that a paste is on its way

- Class: wrong
- State: open
- Found by: `a_document_is_not_fresh_while_a_paste_is_on_its_way`, while every large paste brought a checkpoint two seconds later
- Cases: none
- Test: none

**How it shows.** A voter on 4 kbit/s lacks a paste of 20,000 characters, and goes on calling the document fresh. That lasts 15 s, and 22 s if a checkpoint begins two seconds after the paste. The test allows 20. At 88 kbit/s the warning comes within a second.

**Cause.** Not traced. A paste of that size is warned of only once it has been in transit for ten seconds, and we think that the warning then waits behind the council's messages.

One paste no longer [brings a checkpoint early](../checkpoints-that-come-early.md), so the test passes. But one that is due anyway can come at the same moment.
