# A removed ship's edit to a document that is given up gets no report, and its sound disk is blamed

- Class: wrong
- State: open
- Cases: none
- Test: the story `give_up` in `rigs/stories/stories.py`, in the three runs of ten in which the entry's author lives

**How it showed.** In seeds 626370794 and 272215437, a removed ship had an entry in a document that was given up before the entry was home. It got no report. Its text was in the
loss of kind `given-up`, so nothing was lost. But in the first, which was traced, two more losses said "read from a damaged disk" and "Saved here, and then damaged", of a disk that was sound.

**Cause.** Not traced.

**Tried.** Nothing yet.
