# A council of copies confirmed its text by its old roster

- Class: wrong
- State: mended
- Found by: the check from outside
- Cases: none
- Test: `a_council_of_copies_does_not_confirm_itself_by_its_old_roster` in `rigs/lab/tests/simulated/old_disks.rs`

**How it showed.** In the story `backups_of_three_days`, the voters were put back from backups of a time when the ship was removed. It had returned since, and was away.
Their council rightly waited, but they called an old text confirmed.

**Cause.** Confirmation may begin when every member has gathered, and the old roster had no members but the copies.

**Fix.** That counts only at a voter that may vote, and so has [made sure of the roster](old-disks-decided.md). It spreads from there.

**Cost.** While a council waits for `restore-council`, a peer that starts stays unconfirmed unless a confirmed one is in contact, and a copy holds back reads for four minutes.

In two runs of the story no old text is confirmed any more. It still breaks F2 as `old-answer-though-in-contact`. The copies are apart for six minutes, and
[answer unconfirmed after four](old-disk-passed-for-current.md).

**Independent reading.** Read the change, which only narrows who is confirmed, and found nothing.
