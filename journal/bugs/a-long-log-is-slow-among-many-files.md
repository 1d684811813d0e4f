# Among over 10,000 mirrored files, one line of a long log takes minutes

- Class: hang
- State: open
- Found by: an independent reading of the project's record
- Cases: none

**How it shows.** One line that was added to a log of 100 MB took 90 s of processor, and 268 s on a loaded machine.

**Cause,** by reading. [Many files](../many-files.md) has the measurements and what is known.
