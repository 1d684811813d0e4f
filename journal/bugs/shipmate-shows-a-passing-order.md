# For a moment, a shipmate showed two edits of one author in the wrong order

- Class: promise
- State: open
- Found by: the audit of d8b544b4
- Test: none

**How it showed.** In the story `upgrade`, seed 409159243, on a starved machine. Two changes on its socket, 0.4 ms apart, turned two passages and turned them back. It gave a notice. No other peer showed that order, and the author rightly said `exact`.

**Cause.** Not traced. The shipmate was still returning, and the author had been home for a while, so two replacements of its old copy probably fell in one poll.
