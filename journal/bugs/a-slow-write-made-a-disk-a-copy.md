# One slow write before a power cut made a sound disk count as a copy

- Class: hang
- State: mended
- Found by: an independent test of the operator's tools
- Tests: `a_slow_drive_and_then_a_power_cut_make_no_copy`

**How it shows.** A drive takes four seconds over one write, and the power fails within ten. The peer then says that its data is a copy, and a lone voter waits for `restore-council`. It came with 0.12.0.

**Cause.** A commit notes the time that the file system gave its first write, and then writes again. A write is given the time at which it begins. Through the cache, the next began microseconds later. [Past the cache](../writing-past-the-cache.md) it waits for the drive, so both files looked as if they had been changed since.

**Fix.** The commit checks the time after it has written it. If that is over a second out, it touches the file, which waits for no drive, and writes once more. Touching at every commit was not chosen: on XFS that would make each sync force the journal.

**Left.** By reading, a cut in the middle of a commit that has written full pages can still leave both times late. It needs the inodes to reach the disk between those pages and the slot.
