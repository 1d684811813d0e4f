# Real `peak-short` ends with markers

- Class: promise
- State: open
- Found by: `make figures WITH="--only real/peak-short"` at baa77075, once, with 600 peers on 32 cores and one disk
- Cases: none
- Test: none

**How it shows.** The run fails: two minutes after the load, with all in contact, `base.0.3` still has 504,522 markers, and others have some too. `cleanup_lag` was 324 s.
Only the first three failures were kept, and all were of this kind. [The record](../../scenarios/figures.json) has the other figures.

**Cause.** Not traced. The machine was overloaded in the surge, with a load of 400. The simulated run passed at 82022313, which has seals too.
Look first at [what seals cost](seals-make-each-keystroke-dear.md), and at the answers that are published after the load has ended.
