# After most disks go back, nobody is confirmed above two partial peers

- Class: promise
- State: mended
- Found by: `driftline-lab fuzz --folders`, seed 2
- Test: `every_kept_history_passes`

**How it showed.** Six disks of seven were old, and all peers had caught up. The voters stayed unconfirmed for good.

**Cause.** They then need word that every member has been heard. The sound peer was partial, beneath another with the same folders, and said only that it was confirmed.
A partial parent cannot pass that on, so the laptop beneath them both was never counted.

**Fix.** A confirmed partial peer also tells its parent who is beneath it. The history is `confirmed-between-two-partial-peers`.
