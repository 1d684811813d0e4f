# After a lost disk, an old erasure took the wordings of later conflicts

- Class: wrong
- State: partly mended
- Found by: an independent check of a record against the promises
- Cases: `old_erasure`
- Test: `a_disk_that_has_forgotten_an_erasure_spares_later_conflicts`

**How it showed.** A conflict arose long after an erasure. One of its authors lost `data`, and its side became `… drain …` on every peer.

**Cause.** A peer takes deleted text out of the seals that it wrote before it knew of the order. It took the checkpoint at which it first did that work for the moment of learning, and a new disk does it anew.

**Fix.** It goes by the newest checkpoint that it knows to lack the order: the order's own, or one that this disk has held without it. For an order that is stable at first sight, its own readmission counts too.

An objection names no checkpoint, and was never cleaned. Now those are that the peer has published since its start, when it first carries the order out.

**Cost.** A peer that loses its disk between publishing a seal and hearing of the order may leave that seal as it is. Erasing again cleans it.

**Left.** An independent test showed it again on a peer that was removed and readmitted after the erasure, and then lost its disk. By reading, every seal from before its last return passes for older than the order. That has no test, and no fix was tried.
