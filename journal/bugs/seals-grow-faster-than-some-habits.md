# Some habits cost seals more than their size

- Class: promise
- State: open
- Found by: `driftline-lab fuzz --habits`
- Cases: none
- Tests: `known_issue_seals_cost_more_than_the_size_of_some_habits`

**How it shows.** At ten times the size, about one story in five of the first draw cost over 25 times the work or the heap. [The oracle's entry](../habits-at-two-sizes.md) has the kinds.

**Cause.** Most of that work has a bound for one edit or one review, and grows with a square until it meets that.
