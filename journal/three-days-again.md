# The three days, again

**The question.** Does the brief's own test pass at 16 edits a second, on a clock 150 times as fast? It did at ce6d982, and [failed at 5d386a62](where-the-time-goes.md#three-scaled-days).
One machine cannot say: its 600 peers take over a hundred cores.
