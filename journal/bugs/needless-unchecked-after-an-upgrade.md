# After an upgrade, a report says `unchecked` though its author deleted nothing there

- Class: promise
- State: open
- Found by: `make upgrade-fleets` at baa77075, seeds 587307287 and 587307288
- Cases: none
- Test: none

**How it shows.** Two of four upgraded fleets broke R5, in 5 of their 3,284 reports. Every other promise that the story checks held, over 14,107 saved edits.
Four runs from before reports came from receipts had all passed.

**Cause.** Not traced. Look first at the footings that the conversion gives to the first release's receipts.
