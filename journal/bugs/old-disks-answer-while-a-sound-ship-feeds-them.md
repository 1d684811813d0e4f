# Restored voters answer with old text while a sound ship in contact has the newer

- Class: wrong
- State: open
- Found by: the story `backups_of_three_days`, seed 502031441, at b5f3b795, as `F2/old-answer-though-in-contact`
- Test: none

**How it showed.** All three voters were put back from backups, and rightly held back their reads while the ship was away. The cut was healed at 72 s, and they had contact with the ship from about 80 s, with one short break.
At 91.1 and 91.9 s two of them, with five in contact and still `rejoining`, each answered a read without edits that they had shown before. The answers were neither `confirmed` nor `fresh`. No edit was lost.
A third old answer, at 79.1 s, came while that voter's status had nobody else in contact. The judge went by the status before.

**Cause.** Not traced. Twelve real seconds are four minutes on the peers' clocks, so it looks as if `PATIENCE` in `peer/readiness.rs` ran out before the catching up had ended. The load was up to 170 on 32 cores.
With a sound peer in contact, [the wait of a council of copies](council-of-copies-answered-with-old-text.md) no longer holds. [The proofs for old disks](old-disk-passed-for-current.md) do not cover this, since the text was in reach.
