# Rarely, entries of a log are still marked as a conflict

- Class: promise
- State: open
- Found by: `fuzz --logs`, in 5 of 3,000 fresh seeds at 9848871c
- Cases: seeds 16602087425, 16602088234, 16602089150, 16602089415 and 16602089461
- Test: none

**How it shows.** A conflict covers one or more [entries](../log-entries.md), though nothing crossed within them.

**Cause.** Not traced. In the like seeds that were mended, an entry was resumed after its seal had gone, and the new seal was of words and not of an entry.
