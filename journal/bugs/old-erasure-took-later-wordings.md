# After a lost disk, an old erasure took the wordings of later conflicts

- Class: wrong
- State: mended
- Found by: an independent check of a record against the promises
- Cases: `old_erasure`
- Test: `a_disk_that_has_forgotten_an_erasure_spares_later_conflicts` and `so_does_the_disk_of_a_peer_that_has_since_been_readmitted`

**How it showed.** A conflict arose long after an erasure. One of its authors lost `data`, and its side became `… drain …` on every peer.

**Cause.** A peer takes deleted text out of the seals that it wrote before it knew of the order. It took the checkpoint at which it first did that work for the moment of learning, and a new disk does it anew.

**Fix.** It goes by the newest checkpoint that it knows to lack the order: the order's own, or one that this disk has held without it. For an order that is stable at first sight, that counts only if it is from before the peer's last admission.

An objection names no checkpoint, and was never cleaned. Now those are that the peer has published since its start, when it first carries the order out.

**Cost.** A peer that loses its disk between publishing a seal and hearing of the order may leave that seal as it is. Erasing again cleans it.

**A first fix fell short.** It went by the readmission itself, so on a new or restored disk every seal from before the last return passed for older than the order.
