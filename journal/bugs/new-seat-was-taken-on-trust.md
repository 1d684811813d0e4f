# One emptied voter forked the ledger, if it had been seated again without noticing

- Class: wrong
- State: mended
- Found by: an independent tester of the first fix of [the third voter's stall](third-voter-waits-for-the-second.md), which brought it
- Cases: `council.py reseated_voter_forks`

**How it showed.** On real peers, three times of three. A voter stood still while it was unseated and seated again. Later it decided something with one voter, lost its disk, and decided something else with the other.

**Cause.** The leader that had seated a third voter confirmed the first process to ask on its own word. A voter that reads both changes together never asks, so its next life was the first.

**Fix.** That shortcut is taken out, and the stall is open again. It has no quick test, since nothing of the mechanism is left.
