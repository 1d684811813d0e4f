# The long tail of damage

The fuzzer's rare failures about disks, lost edits and `reach`, each with its cause. All figures are simulated.

## The checker missed a poll

Two seeds in 100,000 (4043206150 and 4043274602, at `1f41f03`) said that `reach` was false. It was true. An operator's order takes
a poll of its own, right after the one for any waiting input, and the fleet looked into the peer only after both. The first had
saved the edit and said so, and the second had crashed. A clean stop had the same blind spot, which no seed had shown.

Our first guess was that the look itself had crashed the peer. We could also have had the checker read a dead peer's disk, but it
cannot tell from there what the bases hold. Now every poll has its own look.
