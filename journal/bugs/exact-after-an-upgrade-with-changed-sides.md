# After an upgrade, an edit was reported `exact` though its neighbours had changed sides

- Class: promise
- State: open
- Found by: the story `upgrade`, seed 700226112, in one run of three, at 99ab5b2d
- Test: none

**How it showed.** As `T3/changed-sides-reported-exact`, five times in 1,310 reports. Two characters stood in one order on one peer, and in the other in the last text. The story's other promises held.

**Cause.** Not traced. It is not known whether the first release or this one made those reports.
