# About one invented word in 500 stays without a conflict

- Class: wrong
- State: open
- Found by: `fuzz --corrections`, seeds 2541274180, 2541276163 and 2541276511, which fail at d8b544b4 and at f3032c91
- Test: none

**How it shows.** In 3,000 seeds, merges made 1,438 words that nobody wrote. Three of those lay under no conflict in the end.

**Cause.** Not traced. In the second seed a ship pressed Backspace beside a passage that it had sealed. That removed the published seal, and no new one was published.
