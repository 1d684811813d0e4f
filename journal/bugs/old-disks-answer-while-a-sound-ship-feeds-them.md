# Restored voters answer with old text while a sound ship in contact has the newer

- Class: wrong
- State: mended
- Found by: the story `backups_of_three_days`, seed 502031441, at b5f3b795, as `F2/old-answer-though-in-contact`
- Test: `restored_voters_do_not_answer_while_a_ship_feeds_one_of_them` in `rigs/lab/tests/simulated/holding_back.rs`

**How it showed.** All three voters were put back from backups, and rightly held back their reads while the ship was away. The cut was healed at 72 s, and they had contact with the ship from about 80 s, with one short break.
At 91.1 and 91.9 s two of them, with five in contact and still `rejoining`, each answered a read without edits that they had shown before. The answers were neither `confirmed` nor `fresh`. No edit was lost.
A third old answer, at 79.1 s, came while that voter's status had nobody else in contact. The judge went by the status before.

**Cause.** An old disk gave up after four minutes unless its own parent was sending. The ship fed the root from beneath, and the other voters heard nothing of a debt of fewer than 21 documents.
In the simulator, with 300 kB on a link of 4 kbit/s, the first old answer came after 243 s.

**Fix.** A debt that takes over ten seconds is passed on as a backlog, and [no timer runs while there is one](../old-disks-call-the-roll.md).

**Cost.** See there.
