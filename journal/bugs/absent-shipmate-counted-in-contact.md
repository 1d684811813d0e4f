# When one laptop of a ship comes back, its absent shipmate is counted as in contact for some seconds

- Class: wrong
- State: open
- Cases: none
- Test: the story `preview_drop` in `rigs/stories/stories.py`, which breaks W3 only if the shipmate has been away for six minutes and a status is taken in those seconds

**How it showed.** In `preview_drop` 315203978 two shipmates were cut off from the fleet and from each other, and one got its link back. For up to
seven seconds on their clocks, it and two peers ashore counted five of five in contact, and listed no wait for the other, which had been silent for seven minutes.
The program of 0d7b917 did the same in seed 659670126, after an absence too short for the judge to object. No text or decision was seen to be affected.

**Cause.** Not found. The peer that returns seems to bring its old word about who is in contact.

**Tried.** Nothing yet.
