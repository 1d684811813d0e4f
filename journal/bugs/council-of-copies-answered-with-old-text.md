# A council of copies answered with old text after four minutes

- Class: wrong
- State: mended
- Found by: the story `backups_of_three_days`, in every run
- Test: `a_council_of_copies_answers_no_read_until_an_operator_restores_it` in `rigs/lab/tests/simulated/old_disks.rs`

**How it showed.** All voters were put back from backups while the ship with the newer text was away. Four minutes later they served their old text, as unconfirmed (F2).

**Cause.** Two promises clash. An old disk must catch up before it answers (F2), and reading must need no link (S6). A timer chose between them.

**Fix.** The rule on old disks comes first where a person can end the wait. If most voters are in contact, and every peer in contact has said that its disk is old, reads wait until a sound peer comes, or an operator restores the council.
`status` already asks for that, since such a council decides nothing either.

**Cost.** Reads, lists and exports get 503 for that long. Edits and open pages go on, and `doctor --salvage` has the text.

**Left.** A restored laptop at sea, among unconfirmed shipmates, still answers after four minutes, and says that its text may be old. So does an only voter's copy. Nobody aboard could end a longer wait without forking the fleet. That is [another bug](old-disk-passed-for-current.md), which has the proof.

**Tried.** Waiting whenever no sound disk was known of locked out a copy that reached a confirmed ship only through another copy.
Going by the present moment alone still gave a few old answers in 2 of 6 runs of the story, as when one of the copies restarted. So the finding holds for half a minute.
