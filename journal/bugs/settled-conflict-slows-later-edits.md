# A large conflict that had been settled made later edits take seconds

- Class: hang
- State: mended
- Found by: an independent test of the core
- Cases: `settled_conflict_slows_every_later_edit`
- Test: `a_settled_conflict_does_not_slow_later_edits` in `rigs/lab/tests/simulated/conflicts/costs.rs`

**How it showed.** After two chapters of 500 kB had been settled, an edit of two letters there took 2.3 s, on every peer.

**Cause.** The edit looked for the conflict's note by a checksum of the passage's whole length, at each edge within that length.

**Fix.** An edit looks only at the places that it touches, and for no passage that is longer than 2 kB and eight times itself. An undo or a restore looks for all, and works a long checksum out from those of its two ends.

**Cost.** A small edit that makes a long passage read again as its settled conflict did no longer reopens that, unless it is an undo.
