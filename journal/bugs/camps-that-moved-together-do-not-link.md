# Two partial laptops that have moved to one camp do not link

- Class: promise
- State: mended
- Found by: `driftline-lab fuzz --folders`, seed 1975898732
- Test: `every_kept_history_passes`

**How it showed.** Both were given the same new `site` with no council in reach. They exchanged nothing until the council had agreed to the moves.

**Cause.** A peer that lacks folders is a parent only within its site, and that went by the roster.

**Fix.** Its offer names the site in its settings, for eight bytes more. The history is `camps-that-moved-together`.
